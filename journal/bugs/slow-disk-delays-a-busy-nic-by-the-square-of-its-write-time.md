# Slow disks at a busy NIC and its backups delayed a message by the square of the write time

## How it showed

An outside check of the fix for [slow disks](slow-disk-of-a-nic-or-leaf-fails-messages.md) found it. With syncs of 6 s and one message a second, the first was accepted after 97 s. A lone message took 12 s.

## Cause

A backup says twice a second that it is writing. The NIC took one response from each backup in each round, and a round of a busy NIC lasts one write of its own disk.

## Fix

`Link::report` in `crates/messaging/src/replication/link.rs` reads past all those signs to the latest response.

## Test

`one_report_finds_the_answer_behind_all_signs_of_a_slow_write`, in the same file. In one run of the check's case, the first message was accepted after 24 s.

## Cost

None.
