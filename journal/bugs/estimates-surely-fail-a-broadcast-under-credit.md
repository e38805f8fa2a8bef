# A sampled run surely failed a broadcast under `credit`

## How it showed

A comparison with packets on drawn scenarios found it, as case 970372. The collective took 5.0 ms with packets, and 7.0 ms in the estimate.

## Cause

Grants go in turn, which moves the slices of several QPs apart from hop to hop. In the fluid model they all ended together.

## Fix

QPs keep [the order in which they asked](../975-turns-of-grants.md).

## Test

`contradictions::the_turns_of_grants_move_the_slices_of_a_broadcast_apart` in the tests of `fabric-sampled`.
