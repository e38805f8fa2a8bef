# Estimates let a message overtake the frame on the wire

## How it showed

An outside trial of the gaps found it. At 1 Gb/s, small strict reads beside jumbo frames had intervals that end at 28 µs, where packets take 111 µs.

## Cause

The fluid model serves a strict priority at once.

## Fix

With several priorities, a frame that takes longer than a step is a [gap](../530-gaps.md).

## Test

`gaps::frames_that_take_longer_than_a_step_leave_the_times_of_other_priorities_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
