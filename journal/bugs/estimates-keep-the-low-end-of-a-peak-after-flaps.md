# Estimates kept the low end of a peak after flaps

## How it showed

An outside trial of the gaps found it. After 20 flaps, a peak queue surely failed at 11 MB where packets have 1.6 MB. It came with the fixes to the fluid model, and was never released.

## Cause

A fault could move the intervals of queues only upwards.

The queue grew because a QP that changed its route sent all its queued bytes again, while the queues still served the first copy. A sprayed QP did so at every flap, since it lost its route whenever the one path of its hash was a dead end.

## Fix

A fault takes both ends off those intervals. Bytes stay in the queues that both routes have, and packets that switches spray find their way around a dead end at once. The figure is now 1.63 MB, for the packets' 1.56 MB.

## Test

`recovery::flaps_under_spraying_put_no_second_copy_of_any_byte_into_the_queues` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
