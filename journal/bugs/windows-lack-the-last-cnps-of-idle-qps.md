# Windows lacked the last CNPs of idle QPs

## How it showed

A comparison with packets on drawn scenarios found it. A sampled run surely failed a read p99 at 268 µs where packets take 37 µs.

## Cause

A QP of the fluid model takes in its feedback only when it next sends. So an idle QP was handed over without the cuts that its last message had caused.

## Fix

The hand-over applies the CNPs and ACKs that have arrived.

## Test

`figures::a_window_gets_the_cnps_that_reached_a_qp_after_its_last_message` in the tests of `fabric-sampled`.
