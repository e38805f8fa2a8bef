# A sampled run that fitted its worker failed for memory on many cores

## How it showed

An outside trial of the cluster's queue finished a run on a worker with 750 MB and one thread. With eight threads the run failed.

## Cause

Each core took a window, and the worker took their sum for what the run needs.

## Fix

A sampled run that outgrows its worker goes on from its checkpoint with half as many cores, in the same attempt. It is too large only on one core. Going by the estimate was not chosen: it says 1.4 GB for this run of 540 MB, and is too low for others.

## Test

`cluster::scheduling::a_sampled_run_is_too_large_only_once_it_has_been_tried_on_one_core`.

## A second cause

An outside trial of this fix saw the script fail in 2 of 5 tries, even on one core. Much of what the worker measured was memory that the run had freed, which the allocator kept in eight arenas and in huge pages.

| Allocator, for the whole command on one core | Peak | CPU time |
|---|---|---|
| As usual | 656 MB | 56 s |
| One arena, small pages | 431 MB | 62 s |
| The same, and freed pages are returned at once | 379 MB | 68 s |

A sampled run that has lacked memory now goes on with the last of these, even if it had only one core. That costs a fifth more time. The test is `a_sampled_run_is_not_failed_for_memory_that_it_has_freed`.

Such a run does not take the [early checkpoints](stalls-of-etcd-keep-a-run-from-ending.md) of a later attempt, since a checkpoint takes memory too.
