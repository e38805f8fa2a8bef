# Estimates kept the low end of a peak after flaps

## How it showed

An outside trial of the gaps found it. After 20 flaps, a peak queue surely failed at 11 MB where packets have 1.6 MB. It came with the fixes to the fluid model, and was never released.

## Cause

A fault could move the intervals of queues only upwards. Why the fluid queue grows was not traced.

## Fix

A fault takes both ends off them.

## Test

`gaps::nothing_that_a_window_inherits_at_a_fault_is_a_lower_bound` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
