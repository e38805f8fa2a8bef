# Swift stood still for minutes after its receiver froze

Found by an outside trial of the packet engine.

## How it showed

After a freeze of 900 ms, later reads of 32 KiB took up to 688 s on an idle fabric.

## Cause

Five timeouts left Swift with one packet in 1,000 round trips, and the ACKs of the held packets then gave it a round trip that included the freeze. Only another ACK could correct that.

## Fix

One rule holds for every QP and scheme: a packet that has waited for its pacer for 1/16 of `nic.give_up_after` is sent when the RTO next expires. It replaces [the rule for a live fabric's clients](live-swift-messages-stay-pending-after-an-outage.md).
The slowest read now takes the 0.9 s of the freeze.

The RTO alone was not chosen as the limit, because an RTO of 100 µs would put a floor of 0.3 Gb/s under every sender of an incast. Ignoring the round trips of packets from before a timeout was not chosen either, because a freeze
that is shorter than NCCL's RTO causes no timeout.

## Test

The engine's `a_round_trip_that_includes_a_freeze_does_not_stall_later_messages`. Its second message arrived at 21.8 s, and now arrives at 2.07 s.

## Cost

By default no scheme can slow a QP below one packet in 67 ms, even without a fault. Three messages of 1 MB to a receiver of 100 Mb/s took 62.6 s under `swift`, and now take 12.5 s.
