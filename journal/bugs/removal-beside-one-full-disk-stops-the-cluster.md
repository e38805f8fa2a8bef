# A removal beside one full disk stopped the cluster

An outside trial of the operator's tools found it.

## How it showed

One disk of four was full to the last byte, and another server was removed. Every command then exited with 3, although two of the three servers were sound.

## Cause

The full server could not store the list, so it never took it up, and the others waited for its turn.

## Fix

A server takes up a list in memory, and stores it when it can. Nobody waits for that. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `two_sound_servers_of_three_go_on_after_a_removal_that_the_third_cannot_store`.

## Cost

None is known.
