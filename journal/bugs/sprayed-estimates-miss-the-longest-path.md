# Sprayed estimates missed the longest path

## How it showed

An outside trial of the gaps found it. With one of four spines behind 10 km, a read surely passed at 14 µs where packets take 62 µs.

## Cause

The fluid model merges the paths, and only unequal rates counted as a gap.

## Fix

Delays that differ by over half a step are a [gap](../530-gaps.md) too.

## Test

`gaps::spraying_over_one_long_path_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
