# A fault that was long past was named as the cause

## How it showed

A pause storm that ended 17 ms before any traffic began was named as the cause of a bystander's time paused, which was the same without it.

## Cause

Every pause of the worst port was weighed, whenever it was.

## Fix

The figure's source now says which time it is a share of, and only the pauses within that time count.

## Test

`a_fault_that_ended_before_a_load_began_is_not_the_cause_of_its_time_paused`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix. The bug's
script passes.

## Cost

A `source` in `verdict.json` may have `during_ns`.
