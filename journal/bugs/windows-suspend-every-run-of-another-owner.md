# The windows of one sampled `run` suspended every run of another owner

## How it showed

An outside trial of the fixes to the cluster's queue gave one owner three of four cores. Another's sampled `run` suspended all three runs.

## Cause

The choice of runs to suspend counted no helpers, and counted suspended runs as under way. No server knew which were suspended.

## Fix

The ledger holds each worker's suspensions, and a share counts helpers and leaves out suspended runs. A server suspends a run only by a transaction that fails if it has missed an earlier suspension. The trial now has one of the three runs suspended on average.

## Test

`windows_suspend_runs_only_until_the_shares_are_even`.

## Cost

Each suspension and each resumption is one more write to etcd.
