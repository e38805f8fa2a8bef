# A fluid run surely failed repeated reads under `dcqcn-paper`

## How it showed

A comparison with packets on drawn scenarios found it. The read p99 was 2.81 ms for 0.86 ms.

## Cause

A second CNP halves this scheme's target rate for the rest of a short run. On five seeds packets give 0.5 to 1.9 ms, and the fluid model 0.5 to 2.8 ms. 13bc06b1 had only changed the draws, so it stays.

## Fix

[Luck in marks](../720-luck-in-marks.md) is a gap.

## Test

`contradictions::cuts_that_lower_the_target_rate_can_move_the_tail_of_later_reads` in the tests of `fabric-sampled`.

## Cost

Under this scheme, estimates are unsure of all short times.
