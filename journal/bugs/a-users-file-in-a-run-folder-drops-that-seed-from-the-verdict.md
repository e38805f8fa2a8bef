# A user's file in a run folder dropped that seed from the verdict

## How it showed

An outside trial of verdicts and advice found it. A copy of an input, saved as `input-1.xlsx` in the failing run, made `report` leave that run out and pass the
scheme.

## Cause

Every file whose name began with `input-` counted as an input.

## Fix

`Fingerprint` in the `scenario` crate hashes only the files that the scenario names.

## Test

`a_file_that_the_scenario_does_not_name_is_no_input`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
