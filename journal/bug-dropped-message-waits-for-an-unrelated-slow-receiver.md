# Open: a dropped live message waits for an unrelated slow receiver

## How it showed

Under the `drop` watchdog, a message whose packets were all dropped was still pending after 100 times `nic.give_up_after`, when a third host received
at 10 Mb/s.

## Cause

[An earlier fix](bug-queued-message-fails-without-the-lossless-watchdog.md) caused it. Answers to keepalives now count for as long as all buffers
could take to drain at the slowest receiver.

## Fix

None has been tried. That fix is kept, because it replaced a wrong answer with a late one.

## Test

`known-issues/live/dropped-message-waits-for-an-unrelated-slow-receiver/repro`, which is expected to fail.

## Cost

None so far.
