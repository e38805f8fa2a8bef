# A point with a preset ran again without its buffer

## How it showed

Reading the planner suggested it. A sweep varies `switch.buffer` and then `switch.preset`, and its point is given to `set`.

## Cause

A sweep puts a preset below the keys that it stands for. `set` applies keys in turn, and the results had them in the order of `vary`.

## Fix

Results list their keys in the order that searches apply them in, which is that of `layer_of`.

## Test

`test_the_settings_of_a_point_run_as_that_point` in python/tests/test_package.py.

## Cost

The column of a preset comes first in a frame, and those of single speeds come last among the settings.
