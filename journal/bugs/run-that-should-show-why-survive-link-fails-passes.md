# The run that was to show why `--survive link` fails passed

## How it showed

An outside trial of verdicts and advice found it. The suggested command had no cut and no seed.

## Cause

The search did not keep the run that had failed.

## Fix

`best.failing_run` has its seed and its cut, and the command has both. No command is offered if only an added timeout fails the candidate.

## Test

`the_run_that_is_offered_to_show_a_failure_has_the_cut_that_caused_it`, in `crates/cli/tests/cli/advice/survival.rs`.

## Cost

None.
