# `None` for a key of a misspelt scheme was ignored

## How it showed

A review of the fixes to the Python package and to plug-ins found it. `set={"scheme.dctpc.gain": None}` ran with the scenario's own gain.

## Cause

The key was checked before the labels and plug-ins were known, so every label and parameter passed.

## Fix

A key that no layer had is checked when the variants are read, against the scheme or the plug-in that its label stands for.

## Test

`test_none_is_refused_for_an_unknown_scheme_or_parameter` in python/tests/test_package.py.
