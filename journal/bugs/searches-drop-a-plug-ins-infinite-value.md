# Searches dropped a plug-in's infinite value

## How it showed

A review of the fixes to the Python package and to plug-ins found it. For a parameter whose `search` was `"2KiB,inf"`, neither `tune` nor `advise` ran `inf`.

## Cause

In an assignment `inf` is TOML's float, which the reader of scenarios refused. A search skips a candidate that is refused.

## Fix

TOML's `inf` and Python's `math.inf` are read as the word "inf". A key that does not take the word refuses it.

## Test

`test_a_plug_ins_parameter_can_be_set_and_tuned_to_infinity` in python/tests/test_package.py.
