# The last delivery of a read got the interval of a collective

## How it showed

An outside trial of the estimates found it. It surely passed 780 µs where packets take 878 µs.

## Cause

`last_delivery` had the narrow interval whatever the load was. The figure was also off because the fluid model's bytes cross a long cable at once, so near and far senders meet too soon.

## Fix

The last delivery of reads, writes and flows is as uncertain as their tail. A queue in a fabric with a long cable between switches is a [gap](../530-gaps.md).

## Test

`intervals::the_last_delivery_of_a_single_read_is_as_uncertain_as_its_time` and `intervals::a_queue_of_near_and_far_senders_leaves_times_open` in the tests of `fabric-sampled`.
