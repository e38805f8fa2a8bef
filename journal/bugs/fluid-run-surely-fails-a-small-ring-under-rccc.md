# A fluid run surely failed a small ring under RCCC

## How it showed

A comparison with packets on drawn scenarios found it, as case 971273. The collective took 0.85 ms with packets, and 1.5 ms in the estimate.

## Cause

A QP that was never idle got no unasked credit, so each slice waited a round trip for its grant.

## Fix

A receiver [grants unasked](../975-turns-of-grants.md) what the askers leave of its link.

## Test

`contradictions::a_small_ring_on_long_cables_lives_on_the_unasked_grants_of_rccc` in the tests of `fabric-sampled`.
