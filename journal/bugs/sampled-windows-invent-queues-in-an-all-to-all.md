# Sampled windows invented queues in an all-to-all

## How it showed

An outside trial of the estimates found it. A peak buffer surely failed at 9.4 MB where packets have 57 kB.

## Cause

The fluid model's NICs take turns in bursts, and a window inherits ranks that are out of step. Its peak was taken as measured.

## Fix

Only a window that begins with the run raises the lower end of a peak's interval. A run this small has [no turns](../601-shortcuts-only-in-large-runs.md), so the fluid model has no queue here, and the sampled figure is 0.9 MB.

## Test

`gaps::a_peak_that_a_window_was_handed_is_no_lower_bound` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
