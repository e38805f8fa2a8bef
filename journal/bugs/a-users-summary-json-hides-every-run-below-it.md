# A user's `summary.json` hid every run below it

## How it showed

A later outside trial of gates and folders found it. `serve`, `check` and `report` found no run below such a file.

## Cause

Any folder with a file of that name was taken for a run.

## Fix

The file must be a run's summary, or the folder must have the name of a run or one of its tables.

## Test

`a_users_summary_hides_no_run_below_it`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
