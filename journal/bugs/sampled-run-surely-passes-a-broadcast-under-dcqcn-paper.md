# A sampled run surely passed a broadcast under `dcqcn-paper`

## How it showed

A comparison with packets on drawn scenarios found it. Packets took 2.4 ms, and the sampled figure of 1.7 ms surely passed 2 ms.

## Cause

The scheme marks from 12.5 kB on, which is less than a step's bytes. The fluid model had no queue at all, and so no mark.

## Fix

[Luck in marks](../720-luck-in-marks.md) is a gap wherever a queue of one step can mark.

## Test

`contradictions::a_queue_that_is_shorter_than_a_step_can_mark` in the tests of `fabric-sampled`.
