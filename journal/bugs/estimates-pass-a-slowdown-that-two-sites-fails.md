# Estimates passed a slowdown that `two-sites` fails

## How it showed

An outside trial of the estimates found it. The interval of `slowdown_p99` ended at 3.8, and packets have 6.1.

## Cause

Turns let slices end one after another, where packets end them together. The fluid model also keeps only the mean of a connection's slices.

## Fix

A run this small has [no turns](../601-shortcuts-only-in-large-runs.md), which takes the figure from 1.9 to 3.2. The `slowdown_p99` of a job has no upper end, since a mean is no evidence for one.

## Test

`intervals::the_totals_of_slices_set_no_bound_on_the_slowest` in the tests of `fabric-sampled`.
