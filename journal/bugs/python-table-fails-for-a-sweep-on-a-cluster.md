# Python's `table` failed for a sweep on a cluster

## How it showed

An outside trial of the clients found it. It said that `runs/ID` was not a run folder.

## Cause

It looked only in `runs/`, which a sweep on a cluster does not fill.

## Fix

`table` fetches the runs from the folder's cluster, once, into a temporary folder. So it works on a folder that may only be read, and a later sweep there finds no runs that it did not make.

## Test

`test_a_cluster_from_the_wheel_runs_a_plug_in` in `python/tests/test_package.py`.
