# A sampled run took the time paused of a part of a read for that of the whole

## How it showed

A comparison with packets on drawn scenarios found it, as case 971260. The worst read was paused for 13% of its time with packets, and for 29% in the estimate.

## Cause

A window had the pauses of a read, and not its end.

## Fix

The share is [scaled to the read's length](../978-two-cases-under-hpcc.md).

## Test

`contradictions::the_part_of_a_read_in_a_window_does_not_have_the_share_of_the_whole` in the tests of `fabric-sampled`.
