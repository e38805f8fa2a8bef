# `serve` overflowed its stack on a deeply nested stored scenario

## How it showed

The script of an earlier bug showed it on a build for tests, whose frames are larger. The release build of 265ee6e6 has the same code, and got through that script's 50 levels.

## Cause

The list of what each comparison varied parsed a run's `scenario.toml` without the check of its depth.

## Fix

It makes that check, as the other readers of scenarios do.

## Test

`a_stored_scenario_that_is_nested_too_deeply_does_not_end_the_server`.
