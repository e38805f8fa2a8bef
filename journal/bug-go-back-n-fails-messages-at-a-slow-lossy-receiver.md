# Open: go-back-N fails messages at a slow receiver on a lossy priority

## How it showed

Sixteen senders of 4 MiB each, to a receiver of 1 Gb/s without PFC, lose two messages although nothing fails.

## Cause

The other senders keep the receiver's buffer full, so every retry of a starved sender is dropped.

## Fix

Two remedies were tried, and neither was kept. One did not cure it, and the other would flatter lossy fabrics with a rule that we know of in no NIC.
[Their figures](bug-lossy-incast-at-a-slow-receiver-fails-messages.md#review) are with the earlier bug.

## Test

`known-issues/model/go-back-n-fails-messages-at-a-slow-lossy-receiver/repro`, which is expected to fail.

## Cost

None so far.
