# A frame with a number and a word in one column could not be sorted or saved

## How it showed

An outside trial of the clients found it. After a sweep of `nic.qps` over `[1, 4, "per-message"]`, `sort_values` and `to_parquet` raised errors.

## Cause

Commit e121eefc made a column of objects of mixed types.

## Fix

A column holds only numbers, only flags or only strings. [Journal 760](../760-varied-settings-in-python.md) has the options.

## Test

`test_the_settings_of_a_point_run_as_that_point` in python/tests/test_package.py.

## Cost

Beside a word, the number 4 is the string `"toml:4"`.
