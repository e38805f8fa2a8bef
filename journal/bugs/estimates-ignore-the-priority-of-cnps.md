# Estimates ignored the priority of CNPs

## How it showed

A second outside trial of the estimates found it. With CNPs behind strict data, a read was paused for 49% of its time, and both estimates surely said 0%.

## Cause

A CNP of the fluid model always takes the time of an empty path.

## Fix

A `nic.cnp_priority` that data can hold up is a [gap](../530-gaps.md).

## Test

`gaps::cnps_that_data_can_hold_up_leave_pauses_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
