# A sampled interval missed every packet run

## How it showed

An outside trial of the estimates found it. Scenarios 7006 and 7038 of `validate fluid` surely passed limits that three packet runs miss.

## Cause

In 7006, marks came in clumps, so DCQCN got too few CNPs. In 7038, routes converged at once after a link failed.

## Fix

[Journal 531](../531-order-and-timing-in-queues.md) has the first. Routes now take their time to converge.

## Test

`queues::incasts_that_overlap_get_enough_cnps_to_stall_as_they_do_with_packets` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
