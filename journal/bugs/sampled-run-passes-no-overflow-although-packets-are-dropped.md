# A sampled run passed `overflow = "none"` although packets are dropped

## How it showed

An outside trial of the estimates found it. One read of 41 overflowed two long links 1,420 times, and had no window.

## Cause

No overflow in the windows was taken to mean none at all.

## Fix

A pass needs the worst case of headroom on every switch that can pause. Anything less is a [gap](../530-gaps.md).

## Test

`gaps::too_little_headroom_leaves_overflow_and_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
