# Sprayed estimates used spines that cannot reach the receiver

## How it showed

An outside trial of the estimates found it. Two leaves had each lost another spine. An all-to-all surely passed at 1.39 ms where packets take 2.2 ms.

## Cause

The fluid model merges all spines, so bytes can go up to one and come down from another.

## Fix

A spine that has lost some of its parallel links now sets the pace. Two failed links at once are a [gap](../530-gaps.md), because a merged link has one capacity for all pairs of leaves.

## Test

`gaps::spraying_between_leaves_that_have_lost_different_spines_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

With two failed links the figure is as far off as before. Marks on it are unsure.
