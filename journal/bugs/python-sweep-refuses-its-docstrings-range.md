# Python's `sweep` refused the range in its docstring

## How it showed

An outside trial of the clients found it. `"8MB..64MB:*2"` raised `InputError`.

## Cause

`--vary` never had that notation, and no test ran the docstrings.

## Fix

The docstring has a true range, in an example that is run.

## Test

`test_the_examples_in_docstrings_run` in `python/tests/test_package.py`.
