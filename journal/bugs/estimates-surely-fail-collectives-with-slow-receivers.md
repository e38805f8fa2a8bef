# Estimates surely failed collectives with slow receivers

## How it showed

An outside trial of the gaps found it. With a buffer of 3 MB, a collective took 8.8 ms where packets take 4.8 ms. It came with the fixes to the fluid model, and was never released.

## Cause

The XOFF threshold is lower than what a port delivers in two steps, so steps do not resolve the pauses. Single fluid runs also vary widely here.
Over eight switch latencies the mean is 7.7 ms in c35146c9, 6.9 ms in the build that was tried, and 8.8 ms with [today's headroom](../600-making-estimates-right.md#headroom).

## Fix

Pauses at such a threshold are a [gap](../530-gaps.md).

## Test

`gaps::what_is_shorter_than_a_step_leaves_times_and_queues_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
