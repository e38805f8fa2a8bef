# A slow receiver starved the lower priority in the fluid model

## How it showed

An outside trial of the estimates found it. A read beside a strict write took 6.7 ms where packets take 238 µs.

## Cause

The receiver was shared by the priorities' rules for ports.

## Fix

It serves all priorities in the order in which their bytes came. It also sends its XON at half of its buffer, as the packet model's NIC does.

## Test

`queues::a_slow_receiver_has_one_queue_for_all_priorities` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
