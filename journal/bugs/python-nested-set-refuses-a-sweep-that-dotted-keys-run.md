# A nested `set` refused a sweep that dotted keys ran

## How it showed

A review of the fixes to the Python package and to plug-ins found it. A sweep of `switch.ecn.kmin` was refused if `set` had one table with both that key and a `kmin` for one speed.

## Cause

Since 100f32d8 a nested dict was one assignment. `Planner::load_point` put all of it above the point, because one of its keys belonged there.

## Fix

The planner divides a table into the keys below the point, those that it replaces and those above it. That also serves a table in `--set`.
An assignment for each leaf was not built, because a table's `preset` would then replace the keys that sort before it.

## Test

`test_a_point_replaces_only_its_own_keys_of_what_is_set` in python/tests/test_package.py.
