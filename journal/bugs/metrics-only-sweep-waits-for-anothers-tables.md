# A sweep with `--metrics-only` waited for another command's tables

## How it showed

An outside trial of the fixes after c35146c9 found it. The sweep's results were all stored, but its command did not end while the same runs were queued for their tables.

## Cause

A sweep's id left the flag out, so both commands followed one sweep. The servers kept the jobs that needed tables.

## Fix

A batch that asks a cluster for figures alone has an id of its own. The two sweeps share their runs, as any two sweeps do, and the servers' special case is gone.

## Test

`the_same_runs_with_and_without_tables_are_sweeps_that_end_and_are_cancelled_apart` in `crates/cli/tests/cli/cluster/storage.rs`.
