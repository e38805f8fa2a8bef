# Python's `None` turned a requirement into a limit of zero

## How it showed

An outside trial of the clients found it. `set={"requirements.read_p99": None}` failed every scheme, and `name=None` named the scenario "none".

## Cause

Python wrote each `None` as "none". That unsets only an optional key.

## Fix

`None` reaches `ScenarioBuilder::set_value` as null. The schema says whether the key is optional. A requirement is lifted, and any other key is taken out of the scenario, so that it has its default. A misspelt key is still refused. [Journal 630](../630-values-and-forks-in-python.md) has the options.

## Test

`test_none_leaves_a_key_as_if_it_had_not_been_given` in `python/tests/test_package.py`.
