# Each `live down` counted a long load's unsent messages again

Found by an outside trial of the live fabric under faults.

## How it showed

A load of 6,000,000 messages had a total of 11,737,802 after the second `down`, and 17,475,548 after the third.

## Cause

Each shutdown counts the unsent messages that get no row, and the record added all those counts up.

## Fix

The record takes the counts of each node's last shutdown, less the messages that have got their first row since.

## Test

`unsent_messages_without_a_row_are_counted_once_however_often_their_host_is_shut_down` in the crate `live`.

## Cost

None.
