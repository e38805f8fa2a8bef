# The command for more seeds repeated the finished runs

It was found by an outside check of searches.

## How it showed

Reaching 20 seeds took 41 runs.

## Cause

It had no `--out`.

## Fix

It has `--out` and `--resume`, unless a cluster does the runs. An old test had named the third folder that this made, and now names the second.

## Test

`the_command_for_more_seeds_keeps_the_runs_that_are_done`.

## Cost

None.
