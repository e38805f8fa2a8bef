# After a restore, `remove-server` removed another server

An outside trial of the operator's tools found it.

## How it showed

Four servers on a team's etcd were restored from a backup that was older than the removal of server-4. `remove-server server-2` then removed server-4.

## Cause

etcd chose between changes by a key for each version, and a team's etcd kept those keys for ever.

## Fix

The stores choose the list themselves, and etcd has no part in it. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `the_server_that_is_named_is_removed_after_a_backup_has_brought_another_back`.

## Cost

The protocol is 7, and a store has the new file `votes.json`.
