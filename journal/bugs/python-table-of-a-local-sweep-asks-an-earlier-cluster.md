# Python's `table` asked an earlier cluster for the runs of a local sweep

## How it showed

A review of the fixes to the Python package and to plug-ins found it. After `sweeps attach`, the same sweep was run locally in that folder. `table` then failed for want of the cluster's file.

## Cause

The note of what `attach` printed names the cluster. It held while the table was unchanged, and the same sweep writes the same table.

## Fix

Writing a table of runs removes that note.

## Test

`test_a_cluster_from_the_wheel_runs_a_plug_in` in python/tests/test_package.py.
