# The suggested command lost a path with `engine=` in it

It was found by an outside check of searches.

## How it showed

It named no scenario.

## Cause

Every word with that text was dropped.

## Fix

Only assignments to `engine` and `coverage` are dropped.

## Test

`the_command_for_another_engine_keeps_a_scenario_whose_path_names_an_engine`.

## Cost

None.
