# Python's `compare` could not go on

It was found by an outside check of verdicts.

## How it showed

The same call was refused, and there was no `resume`.

## Cause

The keyword was not passed on.

## Fix

It takes `resume`, as `run` does.

## Test

`test_compare_goes_on_with_the_runs_in_its_folder`.

## Cost

None.
