# The links of the designs' page were broken under `serve`

## How it showed

An outside trial of verdicts and advice found it. They gave 404, and the list said "0 runs".

## Cause

They lead to files, for which `serve` has no route.

## Fix

`serve` gives them the addresses of those reports, and counts the runs in the verdict's scope.

## Test

`more_seeds_for_one_design_do_not_leave_the_old_answer_standing`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
