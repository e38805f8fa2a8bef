# A removal never ended while the first server could not run etcd

An outside trial of the fixes to changes of servers found it.

## How it showed

The first server had caught up, but its disk was too full for its etcd member. `remove-server` waited for ever, and no other change was accepted.

## Cause

A removal was left to the first server that exchanged records, and that one did nothing without a ledger.

## Fix

A server carries the removal through if none before it answers that it is healthy.

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_removal_ends_although_the_first_server_has_caught_up_and_cannot_run_etcd`.

## Cost

None.
