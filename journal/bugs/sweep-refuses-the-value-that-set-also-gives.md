# A sweep was refused if `--set` gave one of its values

## How it showed

A review of the fixes to the Python package and to plug-ins found it. `sweep --set nic.qps=2 --vary nic.qps=1,2` said that 2 would not be simulated.

## Cause

Varied assignments are known by their text. The equal one of `--set` counted as varied too, and the point replaced it.

## Fix

`Planner::load_point` takes the point's keys out of every assignment that is not varied.

## Test

`test_a_point_replaces_only_its_own_keys_of_what_is_set` in python/tests/test_package.py.
