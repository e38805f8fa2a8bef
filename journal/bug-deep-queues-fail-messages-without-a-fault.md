# Open: messages fail behind a lossless queue that takes seconds to drain

## How it showed

The campaign's seed 6701204 failed 144 messages without any fault. So does a star of 100 Mb/s links with 2 GB of buffer, in which 117 small messages
fail behind a read of 64 MiB.

## Cause

A sender gives up after `nic.give_up_after` without progress, and its packets wait in a queue for longer. A real NIC would give up too.

## Fix

None has been tried. With `nic.timeout_action = "probe"`, or with 5 s to give up, none of that seed's messages fails.

## Test

`known-issues/model/deep-queues-fail-messages-without-a-fault/repro`, which is expected to fail.

## Cost

None so far.
