# Estimates surely failed a small incast under DCQCN

## How it showed

A comparison with packets on drawn scenarios found it. Packets took 175 µs. Both estimates gave about 440 µs, and surely failed 200 µs.

## Cause

The last flow ends either before or after its sender's first increase, and the marks decide which. Each engine gives both results, on different seeds. No interval allowed for that.

## Fix

[Luck in marks](../720-luck-in-marks.md) is a gap, whose size follows from the scheme's own law.

## Test

`contradictions::one_cut_more_or_less_can_move_the_end_of_a_small_incast` in the tests of `fabric-sampled`.

## Cost

Under `dcqcn`, a limit within 0.44 ms of a time is unsure if a queue can mark. So is any limit on `slowdown_p99`.
