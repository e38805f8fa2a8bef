# Another release under the Python package's workers failed queued runs

## How it showed

An outside check of the queue found it at commit 265ee6e6. Once another release was at the path of the wheel's command, twelve workers failed both runs of a sweep within 5 s.

## Cause

Those workers start each process through that path, since their own executable is Python's.

## Fix

A process first says which build it is. If a worker's script starts anything else, or has gone, the worker releases the attempt, hands its other runs on and exits with 2.

## Test

`test_a_worker_ends_if_another_release_is_installed_under_it` in `python/tests/test_package.py`.

## Cost

Such a worker also exits if Python cannot start for another reason. `cluster up --slurm` still cannot copy the package, so its tasks end at an upgrade, and `up` must be repeated.
