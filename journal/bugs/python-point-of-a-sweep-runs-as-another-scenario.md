# A point of a sweep ran as another scenario in Python

## How it showed

A review of the fixes to the Python package and to plug-ins found it. A point with four servers had the settings `{"reads.servers": "4"}`. Given to `set`, those read from host 4 alone.

## Cause

Since 100f32d8 `set` took values, but the results still had the text of `--set`.

## Fix

`verdicts`, `metrics` and `table` have values, which the parser of `--set` reads from the text. pandas cannot group by a list or a dict, so in a frame those are strings that carry their values.

## Test

`test_the_settings_of_a_point_run_as_that_point` in python/tests/test_package.py.
