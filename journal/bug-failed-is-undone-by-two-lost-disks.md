# Open: a live message can be told failed, and later be delivered

## How it showed

A message was told `failed` while its sender's leaf was paused. The NIC then lost its disk, one backup returned with an old one, and the NIC restarted
while the third backup was down. The message was sent again, and delivered.

## Cause

`failed` waits for two backups but not for a leaf. With both of those copies gone, the restart cannot be told from a plain crash.

## Fix

None yet, and no code has been tried. [The account of the earlier bug](bug-failed-message-later-delivered.md) has the argument, and a design with a
lease.

## Test

`known-issues/live/failed-is-undone-by-two-lost-disks/repro`, which is expected to fail.

## Cost

None so far.
