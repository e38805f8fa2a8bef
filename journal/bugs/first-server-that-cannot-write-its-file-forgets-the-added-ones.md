# A first server that could not write its file forgot the added ones

## How it showed

A review of the fixes after c35146c9 suspected it. One server with a read-only file, as under the manual's systemd unit, was joined by two more. It lost its disk, founded a cluster of its own, and denied saved results. It went on denying them after one of the others had told it the list.

## Cause

Only a note in its file tells an empty first server from a new cluster, and a failure to write that was just logged. A server that had caught up under the first list also stayed caught up under any later one.

## Fix

- Before an addition that leaves the first servers no majority, each of them that is up must have such a note, or write one. Otherwise the new server waits, and says whose file to replace. Other additions need no note, since the loss of every first server's disk is then the loss of most disks.
- A server that began with an empty folder catches up again if it hears of a later list on which it was never asked to vote.

[Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options.

## Test

`a_first_server_is_not_outnumbered_before_its_file_names_an_added_server` and `a_first_server_that_has_begun_a_new_cluster_catches_up_…` in `crates/cli/tests/cli/cluster/resizing/lists.rs`.

## Cost

Servers whose files are read-only must be given their rewritten files once, before the cluster doubles in size.
