# Estimates surely passed a job's median slowdown that packets missed

## How it showed

[An outside check](../1475-outside-check-of-spans-and-the-cluster.md) ran a job with an uneven mixture of experts at `--coverage 100%`. Its `slowdown_p50` was 4.4, in 2.5 to 7.5, and packets had 14.3. The iteration times agreed to 0.04%.

## Cause

The metric is the worst median of any size class. With packets, 224 of the 4,256 slices were the short last ones of their transfers, and waited behind the others. They made up the class of up to 10 kB.
Every estimate keeps only the totals of a connection's slices, and files those under their mean size. So that class did not exist.

## Fix

A job's `slowdown_p50` has no bounds in an estimate, as its `slowdown_p99` already had none. Totals for each size class would give it bounds again at full coverage.

## Test

`the_totals_of_slices_hide_the_median_of_short_last_slices`.
