# The fluid model's credit starved the end of a message

## How it showed

A comparison with packets on drawn scenarios found it. Beside an incast, an all-to-all surely failed at 1.26 ms where packets take 0.65 ms.

## Cause

A receiver granted in proportion to what each QP asked for, so the share of a message fell with its rest. With packets, grants go in turn.

## Fix

A QP keeps its weight while it gets less than it asks for. The figure is now 0.64 ms.

## Test

`figures::a_short_message_keeps_its_share_of_credit_to_its_end` in the tests of `fabric-sampled`.
