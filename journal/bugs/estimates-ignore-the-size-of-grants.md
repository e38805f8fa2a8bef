# Estimates ignored the size of grants

## How it showed

An outside trial of the gaps found it. With small packets and large grants, a slowdown surely passed at 4.9 where packets have 21.

## Cause

`packet.cnp` was classed as irrelevant, but it is also the size of every request and grant.

## Fix

Under a scheme with credit, grants that are larger beside the payload than by default are a [gap](../530-gaps.md).

## Test

`gaps::feedback_that_data_can_hold_up_or_that_loads_a_link_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
