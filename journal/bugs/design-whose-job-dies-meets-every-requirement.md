# A design whose job died met every requirement

## How it showed

An outside trial of verdicts and advice found it. A design whose job died on every seed was named the cheapest that passes, and `--require` exited with 0.

## Cause

The grade looked only at the stated requirements. Sweeps and `advise` had rules of their own, which also let losses pass.

## Fix

One function decides what passes, and it needs the load delivered and the promises kept. See [journal 540](../540-one-rule-for-passing.md).

## Test

`a_job_that_dies_passes_nowhere_unless_a_limit_on_undelivered_allows_it`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

A scenario whose faults must cost messages now needs a limit on `undelivered` to pass.
