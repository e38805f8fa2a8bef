# In a live fabric, a NIC's restart failed or lost the scenario's messages

## How it showed

After a receiver's restart, the messages that were under way failed. After a sender's, its messages were never sent, and had no rows.

## Cause

A restarted NIC had no workload, and refused every message that was posted before it started, since it could not tell which its predecessor had delivered.

## Fix

The event log already had every delivery and every end of a message, fsynced before anyone else learnt of it. It now has those of clear-to-sends too. A restarted NIC replays them into a fresh workload,
and posts what was due and has not ended. Every live NIC keeps the ids that it has delivered, and acknowledges a second copy without delivering it.
The record gives such a message one row, at the place where it was delivered and with the time at which it was first due.

A NIC that has lost its disk sends its load from the beginning, and the receivers drop what they have. What it had received is not sent again, so a collective in which it has a rank stops, as it did before.

## Test

The tests in `crates/cli/tests/cli/live/load.rs` restart the senders and receivers of reads and of an all-reduce, and compare the record with a measuring run. The three that expect the whole load fail with the build from before the fix.
A test of the model pinned the refusal of older messages. It now demands one acknowledgement and one delivery, whether or not the predecessor had the message.

## Cost

A live NIC keeps an id in memory for each message of the load that it has received, fsyncs for clear-to-sends too, and reads its event log twice at a restart.
A sender that has lost its disk puts its whole past load on the wire again. Measuring runs are not affected.
