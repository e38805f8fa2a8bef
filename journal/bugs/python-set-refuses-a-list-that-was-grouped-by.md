# `set` refused a list or a table that a frame had been grouped by

## How it showed

An outside trial of the clients found it. The key of the best group of `switch.ecn` was refused with "this must be a table".

## Cause

Commit e121eefc kept the value in an attribute of a subclass of `str`, which pandas and Parquet drop.

## Fix

The cell is a plain string that starts with `toml:`. [Journal 760](../760-varied-settings-in-python.md) has the options.

## Test

`test_the_settings_of_a_point_run_as_that_point` in python/tests/test_package.py.

## Cost

A name that itself starts with `toml:` must be written as `"toml:'toml:NAME'"`.
