# Estimates missed ACKs that strict data starves

## How it showed

An outside trial of the gaps found it. A read surely passed at 86 µs where packets take 2 ms.

## Cause

ACKs of a priority that has no data meet no queue in the fluid model.

## Fix

Such ACKs are a [gap](../530-gaps.md) if data can hold them up, by the same rule as CNPs.

## Test

`gaps::feedback_that_data_can_hold_up_or_that_loads_a_link_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
