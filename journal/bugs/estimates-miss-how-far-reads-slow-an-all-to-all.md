# Estimates missed how far reads slow an all-to-all

## How it showed

A campaign of drawn halls found it. Packets have 14.6 to 15.3 GB/s, and both estimates had 19.8 and at least 16.6.

## Cause

A read meets one iteration, and luck decides how far the back-offs then spread. The narrow widths had no allowance for that.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md). **The figure is not mended,** since it is luck: with an unrelated change to the model it became 17.3.

## Test

`far_off::all_to_all_that_reads_have_slowed` in the tests of `fabric-sampled`. The intervals must hold the figure of packets.
