# The design with fewer seeds won

It was found by an outside check of searches.

## How it showed

One passed on 3 seeds and the other failed on 10, although both fail on 10.

## Cause

Each design ran on its own `seeds`.

## Fix

All run on the most that any asks for. A design that passes is then given as many seeds as any other has, which covers `--seeds auto` and folders with earlier runs.

## Test

`designs_that_pass_have_as_many_seeds_as_any_other`.

## Cost

More runs.
