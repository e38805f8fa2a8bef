# A sender's slow disk failed a message after a short outage, if a second message followed it

## How it showed

An outside check of the fix for [slow disks](slow-disk-of-a-nic-or-leaf-fails-messages.md) found it. A busy sender's syncs took 4 s, and its receiver restarted in a second, before a receipt had left. The first of two messages failed, with 12 s to give up.

## Cause

The time for which a disk holds a datagram up was excused only for one that was filed under the stream's oldest message. A query is filed under the latest message that it asks about.

## Fix

A held query is excused as long as it asks about the oldest message (`crates/messaging/src/state_machine/slow_disks.rs`).
A stream also has only one query under way at a time. Otherwise one could always be held, and a message to a dead host would never end while the disk stayed slow.

## Test

`messages_do_not_fail_while_a_slow_disk_holds_up_the_query_about_them` and `a_query_is_not_repeated_until_the_transport_is_done_with_it` in `crates/messaging/src/state_machine/step_tests.rs`.

## Cost

Behind a slow disk, several messages to a dead host take as long to fail as a single one does.
