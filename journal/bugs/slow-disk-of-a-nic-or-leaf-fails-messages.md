# One slow disk at a NIC or a leaf made messages fail

## How it showed

An outside check of the live fabric found it. With syncs of 2.5 s on one host, 0 of 163 messages were delivered and 50 failed, although every node was up.

## Cause

The journal and the leaf's positions were synced on the thread that sent the heartbeats, so each sync took the node's links down.

## Fix

Both are written on a thread, and the wait is excused as one for the backups is. See [journal 1820](../1820-nothing-slow-stops-the-heartbeat.md).

## Test

`a_slow_disk_at_a_nic_or_a_leaf_fails_no_message_and_holds_up_no_other_host` in `crates/cli/tests/cli/live/healthy.rs`. In the bug's script none failed, and 95 of 163 had been delivered when it stopped sending.

## Cost

A thread is started for each commit. A message takes several syncs in turn, so at 2.5 s each it is about 20 s late.
