# In Python, a row of a sweep over `coverage` could not be run again

## How it showed

A row of a sampled sweep over `coverage` was given to `set`, which refused it with "unknown key `vary`".

## Cause

A varied key that has the name of another column becomes `vary.KEY` in a frame, and `set` did not remove that prefix.

## Fix

`set` removes it. It still ignores any key whose value is NaN, even a misspelt one.

## Test

`test_a_varied_key_may_have_the_name_of_a_column` in python/tests/test_package.py.
