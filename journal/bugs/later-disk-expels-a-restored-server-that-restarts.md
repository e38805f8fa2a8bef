# A later disk expelled a restored server that was restarting

## How it showed

A review of the fixes after c35146c9 suspected it. After a restore without a flag, one server had yet to catch up when a later disk returned. It exited as removed, although the others overruled that list.

## Cause

A server that had begun to leave never looked again whether the list had it.

## Fix

It asks a working server for the list last of all, and goes back to work if that has it.

## Test

`a_later_disk_does_not_expel_a_restored_server_that_has_yet_to_catch_up`.

## Cost

None.
