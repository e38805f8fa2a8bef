# A far slower read was taken to test a sampled median

## How it showed

A comparison with packets on drawn scenarios found it. The median of eight reads was 487 µs, and the sampled interval ended at 356 µs.

## Cause

Any read that was at least as slow as a percentile narrowed its interval, once a window had held it.

## Fix

A median needs a read of about its own time.

## Test

`contradictions::one_read_that_had_no_window_can_move_a_median` in the tests of `fabric-sampled`.
