# A rolled-back NIC served while the leaf that knew better was down

Found by a review of what the documents admitted.

## How it showed

With every copy of its journal rolled back and one leaf down, a NIC served an acknowledged message again. After a restore of all of `DIR/nodes` it did not even warn.

## Cause

Nothing on the nodes' disks tells that from a healthy restart beside a dead plane. [Waiting for every leaf](../156-the-live-fabrics-token-and-its-limit.md) had therefore stopped healthy hosts.

## Fix

The NIC notes its leaves' LSN in `DIR/locks`, outside every node's disk. While a leaf is down the note stands in for it, so an old journal is refused and a healthy one is not. If all the leaves answer and are old too, the NIC serves and warns, so that a restore of `DIR/nodes` stays possible.

A rollback of all of `DIR` takes the note along. No program can notice that, because no byte that it can read differs.

## Test

`live::confirming::a_nic_refuses_an_old_journal_although_the_only_leaf_that_knows_better_is_down` and `a_nic_warns_if_every_disk_of_the_fabric_has_been_rolled_back`. The tests of dead planes are unchanged.

## Cost

One write of 48 bytes for each commit, which is not synced.
