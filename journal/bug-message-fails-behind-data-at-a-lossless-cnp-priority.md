# Open: a live message fails behind data at a lossless CNP priority

## How it showed

With `nic.cnp_priority = 3` and all data at that priority, a message of five bytes that was only queued in a healthy fabric was told `failed`.

## Cause

Switches send keepalives and receipts first only on a lossy priority. On a lossless one they wait behind the data.

## Fix

None has been tried. [The earlier fix](bug-data-at-the-cnp-priority-fails-messages.md) covers only a lossy CNP priority, which is the default.

## Test

`known-issues/live/message-fails-behind-data-at-a-lossless-cnp-priority/repro`, which is expected to fail.

## Cost

None so far.
