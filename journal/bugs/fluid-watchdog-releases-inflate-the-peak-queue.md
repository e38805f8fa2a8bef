# The fluid model's releases inflated the peak queue

## How it showed

An outside trial of the gaps found it. With a bound of 200 µs, a peak queue surely failed at 17 MB where packets have 1 MB.

## Cause

A release lifts a pause for a whole step, which probably lets in more than the receiver drains.

## Fix

A release by the watchdog is a [gap](../530-gaps.md).

## Test

`gaps::what_is_shorter_than_a_step_leaves_times_and_queues_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
