# A new server that failed to start kept restarted servers out

An outside trial of the operator's tools found it.

## How it showed

A fourth server exited because etcd was not installed, and `status` never named it. One of the three was restarted later, and waited for it for ever.

## Cause

It joined before it checked that it could run. The others stored the list of four without taking it up, and a restarted server needed three others of those four.

## Fix

A server binds its port and checks etcd before it joins. Servers take up a list at once, so `status` names a newcomer that is down. Two of four are enough to catch up from. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_new_server_that_cannot_run_or_is_lost_keeps_no_restarted_server_out`.

## Cost

A server that has joined and died counts as one that is away, until it is started or removed.
