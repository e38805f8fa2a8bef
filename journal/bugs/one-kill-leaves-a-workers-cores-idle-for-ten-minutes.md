# One kill left a worker's cores idle for ten minutes

## How it showed

An outside check of the queue found it at commit 265ee6e6. After `kill -9` of one of two small runs, a worker of 4 cores and 125 GB had 1.0 runs under way.

## Cause

Any SIGKILL beside another run made what the runs then held the worker's limit.

## Fix

Only a kill that [the kernel has counted](one-kill-fails-a-run-that-holds-half-its-workers-memory.md) does that. Where there is no count, the runs must have held over half of the limit.

## Test

`only_a_kill_by_the_kernel_lowers_a_workers_limit` in `worker/state/tests.rs`. The script now has 4.0 runs under way.

## Cost

Somebody else's SIGKILL counts as a crash beside other runs too, as it always did for a run alone.
