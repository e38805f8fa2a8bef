# Estimates ignored the weight of grants

## How it showed

An outside trial of the gaps found it. Grants of a small weight waited behind writes. A read surely passed at 100 µs where packets take 333 µs.

## Cause

Only data of the same or a strict priority counted as holding feedback up.

## Fix

Data of a greater weight makes that [gap](../530-gaps.md) too.

## Test

`gaps::feedback_that_data_can_hold_up_or_that_loads_a_link_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
