# A collision that only the fluid model had got a sure mark

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A ring met a read only in the fluid model, which gave 83.4 GB/s, in 70 to 99.5. Packets have 182 to 202.

## Cause

The collision itself made the ring busy for long enough to get the narrow width, which left out the gaps of luck.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md). The wide width alone still missed, with at most 140 GB/s. So an interval now also reaches the figure of the job's fastest collective. The figure is as far off as before, since luck decides whether the two loads meet.

## Test

`far_off::ring_that_meets_a_read` in the tests of `fabric-sampled`. The interval must hold the figure of packets, and the figure is an expected failure.
