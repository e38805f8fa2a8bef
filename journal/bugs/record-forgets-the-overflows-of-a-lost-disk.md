# A record that showed overflows was replaced by one in which the promise was kept

## How it showed

An outside check of the live fabric found it. A star dropped 67 lossless packets, and `check` said so of its record. The switch then returned with an empty disk. After the next `live down`, `check` said "promise 1: kept", and the earlier record was gone.

## Cause

`gather` read only the nodes' event logs, and a drop or a pause is only in its own node's.

## Fix

`live down` keeps each node's own entries in `DIR/recorded`, which is on no node's disk, and makes the record of those and of all that the event logs have besides (`crates/live/src/recorded.rs`).
Entries are compared as a multiset, so an old disk, an empty one and a later one that is put back each add only what is new.

A record of an earlier build has no such file. It is moved to `record-before-upgrade` if its summary counts more messages, drops, pauses or incidents than the new one.
The first try moved every such record, which an existing test of upgrades rightly refused.

What a node drops after the last `down`, and before it loses its disk, is still lost. `unrecorded` lists that time. Copying drops to the neighbours was not tried.

## Test

`a_disk_that_is_lost_or_rolled_back_takes_no_drop_out_of_the_record` in `crates/cli/tests/cli/live/record.rs`, and `every_entry_is_kept_once_whatever_disk_its_node_returns_with`. The bug's script passes.

## Cost

The folder has a second copy of each node's own entries, though not of the copies of outcomes.
