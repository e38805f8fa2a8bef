# A sampled run that fitted its worker failed for memory on many cores

## How it showed

An outside trial of the cluster's queue finished a run on a worker with 750 MB and one thread. With eight threads the run failed.

## Cause

Each core took a window, and the worker took their sum for what the run needs.

## Fix

A sampled run that outgrows its worker goes on from its checkpoint with half as many cores, in the same attempt. It is too large only on one core. Going by the estimate was not chosen: it says 1.4 GB for this run of 540 MB, and is too low for others.

## Test

`cluster::scheduling::a_sampled_run_is_too_large_only_once_it_has_been_tried_on_one_core`.

## Still open

An outside trial of this fix saw the script fail in 2 of 5 tries, so the bug stays among the known issues.
