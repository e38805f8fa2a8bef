# After a refused restore, an idle NIC refused the latest folders

Found by an outside trial of the fixes in [journal 740](../740-leads-and-limits-of-the-live-fabric.md).

## How it showed

An old copy of `DIR/nodes` was refused, and the latest folders were put back. A host that had been idle since the copy then asked the operator to accept a loss.

## Cause

That host had begun an epoch during the refused `up`, and its note counted the empty epoch as a change.

## Fix

The note also holds the LSN of the last confirmed change, and only a journal behind that is refused. The first epoch after a note was deleted counts as a change.

## Test

`live::confirming::folders_that_lack_only_epochs_in_which_nothing_happened_are_the_latest`.

## Cost

The note has a fourth number, and earlier notes are still read. While one of a host's leaves is down, the note stands in for it with its whole LSN, so an empty epoch still causes a refusal then.
