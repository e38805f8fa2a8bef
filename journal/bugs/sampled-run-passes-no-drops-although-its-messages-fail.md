# A sampled run passed `drops = "none"` although its messages failed

## How it showed

An outside trial of the estimates found it. Packets to a crashed host gave 10,060 drops, and the interval was 0 to 0.

## Cause

No drops in the windows and in the fluid model were taken to mean none at all.

## Fix

A fault that traffic can meet is a [gap](../530-gaps.md), which leaves drops without a bound.

## Test

`gaps::packets_to_a_dead_host_count_as_drops_although_no_window_has_them` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
