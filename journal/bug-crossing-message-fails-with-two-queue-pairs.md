# With two queue pairs, a message failed once a later one overtook it

## How it showed

On a healthy fabric of two planes, 1 MB alone was `delivered`. With a message of one byte behind it, both were told `failed`.

## Cause

The messaging layer takes a stream's messages only in order, and assumed that the transport keeps that order. But the NIC dealt them over `nic.qps` queue pairs.
The receiver dropped the one that overtook. Its ACK made the sender wait for a receipt, after which the first message's progress no longer counted.

## Fix

The work requests of one channel, destination and priority keep to one queue pair, whatever `nic.qps` says. With `per-message`, that queue pair is
still closed whenever it falls idle. The scenario's load is dealt as before.

## Test

`a_message_that_is_crossing_is_not_overtaken_however_many_queue_pairs_there_are` in `crates/cli/tests/cli/live/healthy.rs` fails with the build from before the fix.

## Cost

One stream of a client uses one plane at a time. It still moves to another if that plane fails. No digest changes, since a measuring run posts no work requests.
