# A sampled run passed the shipped deadlock

## How it showed

An outside trial of the estimates found it. Packets have 12 deadlocks, and the interval was 0 to 0.

## Cause

No cycle in the windows was taken to mean none at all.

## Fix

A pass needs routes without a valley, and no fault that cuts a link. Anything else is a [gap](../530-gaps.md).

## Test

`gaps::routes_that_can_loop_leave_deadlocks_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
