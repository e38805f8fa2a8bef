# An earlier run's scenario repeated as another run

## How it showed

Found by a review of the changes. 578639dc had ignored a flow file's column `Priority`. Its stored scenario gave another digest under c35146c9, and its packet capture was refused.

## Cause

Columns were matched in any spelling, also for the scenario of a version that had matched only exact names.

## Fix

`flows.exact_columns` matches only exact names, and a scenario that such a version resolved implies it. The key is kept only for a file to which it makes a difference, so other runs stay comparable.

## Test

The command's `a_frozen_run_with_a_column_in_capitals_repeats_as_each_release_ran_it`, on folders of both releases.
