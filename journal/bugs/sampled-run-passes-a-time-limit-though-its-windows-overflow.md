# A sampled run passed a time limit although its windows overflowed

## How it showed

A review of the design found it. Windows lost thousands of packets, and 5 ms surely passed where packets take 70 ms.

## Cause

Only the drops of faults were followed up for timeouts.

## Fix

Too little headroom is a [gap](../530-gaps.md), and so is any overflow in a window or a solo.

## Test

`gaps::too_little_headroom_leaves_overflow_and_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
