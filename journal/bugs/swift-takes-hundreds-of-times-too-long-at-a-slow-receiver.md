# Swift took hundreds of times too long at a slow receiver

Found by an outside check of the packet engine.

## How it showed

4 MB to a receiver of 200 Mb/s took 61 s, where the receiver needs 160 ms.

## Cause

The collapse was ours. A slow receiver holds even a lone packet for its whole time at the host's rate, and the model counted that as the fabric's delay. No window could bring it under the target.

Swift takes the time inside hosts out of the fabric's delay, and its second window follows *queueing* there. Google's own simulator of Falcon, Isekai, subtracts the receiver's time from the round trip in `falcon/rue/util.h`, which we read in a fork. We did not have the paper's text at hand.

## Fix

A slow receiver writes its time for the packet itself into the ACK, if the scheme asks, and Swift leaves that out of the delay. A packet's wait behind others still counts, so the one window does the work of both. We did not add the second window, because its target is not published.

The transfer takes 213 ms, since a window of about one packet swings around the receiver's rate. The fluid model never counted that time, and gives 209 ms.

## Test

The engine's `swift_keeps_a_slow_receiver_busy`, for the setting and for the fault.

## Cost

Digests change under `swift` with a slow receiver or a PCIe limit. Those ACKs take the general path.
