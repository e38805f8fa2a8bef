# A call of the Python package hung in a forked worker

## How it showed

An outside trial of the clients found it. After one call, a call in a `multiprocessing` worker that was started by `fork` never returned.

## Cause

rayon's global pool is started once. A forked process has its queues and none of its threads, and rayon cannot start it again.

## Fix

A process that is forked after a call loads a copy of the compiled library, whose state is fresh. Results that it inherits render in a pool of their own, and it never removes its parent's temporary folders. [Journal 630](../630-values-and-forks-in-python.md) has the options.

## Test

`test_a_forked_process_can_call_and_leaves_its_parents_results` in `python/tests/test_package.py`. It forks twice in depth.
