# A sampled run surely failed `overflow`, and packets dropped nothing

## How it showed

A comparison with packets on drawn scenarios found it, as case 860550. The sampled engine counted 36 drops at a lossy queue that only nearly fills.

## Cause

No window tested the fluid model's drops. Another window inherited loads that met at other times than with packets, and its one drop counted as proof.

## Fix

The fluid model's drops get a window first, and [inherited drops are checked from the start of the run](../973-drops-that-a-window-inherits.md).

## Test

`contradictions::packets_test_the_drops_of_the_fluid_model_at_a_queue_that_nearly_fills` in the tests of `fabric-sampled`.
