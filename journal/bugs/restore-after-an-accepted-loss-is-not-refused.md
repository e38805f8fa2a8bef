# A restore from a history that had been given up was not refused

Found by an outside trial of the fixes in [journal 740](../740-leads-and-limits-of-the-live-fabric.md).

## How it showed

An old backup was restored, the loss was accepted, and a message was delivered at position 2. A later backup from before the loss was then restored. `live up` exited with 0, and position 2 held another message.

## Cause

Deleting the note also forgot its epoch, so the new history used the LSNs of the abandoned one.

## Fix

A NIC also keeps its last epoch in `DIR/locks/HOST.epoch`, which stays when a loss is accepted, and reserves only epochs above it.

## Test

`live::confirming::a_history_that_was_given_up_is_refused_once_another_has_followed`.

## Cost

Each NIC has one more small file. Like the note, it is not synced.
