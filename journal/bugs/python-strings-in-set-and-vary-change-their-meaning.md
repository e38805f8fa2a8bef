# Strings in Python's `set` and `vary` changed their meaning

## How it showed

An outside trial of the clients found it. The two values `"0-2,7"` and `"4-6"` gave three points, and `"5"` gave five senders in `set` and one in a dict.

## Cause

Python printed its values as flags, without quotes, and the command's notation split them and read numbers in them. The lists of a sweep's plan file and of `[[advise.vary]]` lost their quotes in the same way.

## Fix

Python passes values to `ScenarioBuilder::from_value`, `set_value` and `Axis::of_values`. One function gives a value the text that names it in a table, with quotes wherever the text would be read as something else. The two kinds of file use it too.

## Test

`test_a_string_stays_that_string` in `python/tests/test_package.py`.
