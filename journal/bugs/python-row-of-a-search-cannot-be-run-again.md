# `set` refused the settings of a search

## How it showed

An outside trial of the clients found it. A row of `tune` had keys such as `gain`, and NaN for the keys that it left alone. `set` refused both. `advice` and `answer` had text, in which a count reads as the name of a host.

## Cause

`tune` stores its keys within the scheme's table. Commit e121eefc converted only values, and only those in frames and in `verdicts`.

## Fix

python/fabric_bench/_varied.py converts the keys and the values of every kind of result, and `set` leaves a key alone if it is NaN. [Journal 760](../760-varied-settings-in-python.md) has the options.

## Test

`test_the_rows_and_the_answer_of_a_search_run_again` in python/tests/test_package.py.

## Cost

`set` no longer refuses NaN as the whole value of a key. Lists of `KEY=VALUE` in `advice` are dicts.
