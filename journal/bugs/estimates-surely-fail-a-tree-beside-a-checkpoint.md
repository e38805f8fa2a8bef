# Estimates surely failed a tree beside a checkpoint

## How it showed

An outside trial of the gaps found it. With spines of 4 MB, the least bus bandwidth was 15 GB/s where packets have 27 GB/s. It came with the fixes to the fluid model, and was never released.

## Cause

It was not traced in full. The XOFF threshold is lower than what a port delivers in two steps, so steps do not resolve the pauses.

## Fix

Pauses at such a threshold are a [gap](../530-gaps.md).

## Test

`gaps::what_is_shorter_than_a_step_leaves_times_and_queues_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
