# `init --force` could not begin a cluster that had replaced a server

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. After every disk was lost, two first servers waited for the removed one, and the added one waited to be let in.

## Cause

An empty first server takes the first list from its file, and an added one takes no `init`.

## Fix

If every server is blank, `init` makes the list from the files in its folder, has their keys endorse it, and gives it to the servers.

## Test

`a_cluster_whose_first_servers_were_replaced_begins_again_after_every_disk_is_lost`, with one and with all three replaced.

## Cost

None.
