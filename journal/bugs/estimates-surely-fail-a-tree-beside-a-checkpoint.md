# Estimates surely failed a tree beside a checkpoint

## How it showed

An outside trial of the gaps found it. With spines of 4 MB, the least bus bandwidth was 15 GB/s where packets have 27 GB/s. It came with the fixes to the fluid model, and was never released.

## Cause

An XON waited until a whole round trip of bytes had left the switch, as if every pause filled the headroom. With a low threshold, that was more than the port had there. The bytes in the headroom also counted against the pool, which lowered the thresholds of other ports.

## Fix

As in the packet model, the headroom holds what came after the threshold, takes nothing of the pool, and must be empty for an XON. The figure is now 21 GB/s, where c35146c9 had 25.
The threshold is lower than what a port delivers in two steps, which stays a [gap](../530-gaps.md).

## Test

`figures::pauses_at_a_low_threshold_do_not_halve_the_bandwidth_of_a_tree` in the tests of `fabric-sampled`.

## Cost

Digests of the affected fluid and sampled runs change.
