# A sampled read missed a pause that packets meet

## How it showed

A comparison with packets on drawn scenarios found it. Beside an incast under `pfc-only`, the slowest read took 252 µs, and its interval ended at 178 µs.

## Cause

Pauses come at other times with packets, and a window inherits the fluid model's times.

## Fix

If the fluid model has a pause, the interval of a time reaches at least the longest pause each way. A percentile of 100 or more operations is exempt, since no single one decides it. Without that, the read p99 of `llama-70b` was unsure.

## Test

`contradictions::a_read_can_meet_a_pause_that_it_misses_in_the_fluid_model` in the tests of `fabric-sampled`.

## Cost

In such a run, marks on `slowdown_p99` are unsure.
