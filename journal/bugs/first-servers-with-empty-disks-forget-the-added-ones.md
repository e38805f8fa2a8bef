# The first servers forgot the added ones when they lost their disks

An outside trial of the operator's tools found it.

## How it showed

A cluster had grown from three servers to seven. After a loss of power the first three came back empty, founded a cluster of their own, and denied every result.

## Cause

Only the servers' folders knew of the additions.

## Fix

`add-server` and each running server note the added servers in the earlier ones' files. A server with an empty folder asks those for the list before it goes on without a majority. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_first_server_with_an_empty_or_old_disk_waits_for_those_that_were_added`.

## Cost

A server rewrites its own file. Where it cannot, the operator must copy the file again, since nothing else can tell empty disks from a new cluster.
