# Python's `table` raised an error of Arrow for a search on a cluster

## How it showed

A review of the fixes to the Python package and to plug-ins found it. After `tune --cluster`, `table` raised `ArrowTypeError`.

## Cause

Each run's labels got their types apart. A run at the defaults had NaN where the others had strings.

## Fix

The labels are repeated from one frame, after the runs' tables are joined.

## Test

`test_a_cluster_from_the_wheel_runs_a_plug_in` in python/tests/test_package.py.
