# A design that had failed was said to be unsure if `--until` stopped another seed

## How it showed

An outside trial of the one rule for passing found it. Its table had "unsure" above a failed requirement.

## Cause

Any scheme that was not ranked for a stopped run counted as having failed nothing. No release had that.

## Fix

A design is unsure only if some scheme has no run that failed, or that stopped at a miss.

## Test

`a_design_that_has_failed_on_one_seed_is_not_unsure_because_another_was_stopped`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
