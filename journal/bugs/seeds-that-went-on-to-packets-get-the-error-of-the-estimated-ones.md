# Seeds with packets got the error of the estimated ones

It was found by an outside check of verdicts.

## How it showed

Reads that were 44% slower, with intervals that did not overlap, were `within_error`.

## Cause

The mean of the ends was taken over the estimated seeds alone, and set against the mean figure of all.

## Fix

See [one place that combines seeds](../1910-one-place-combines-seeds.md). 0 of 35 rows now contradict their intervals, for 9.

## Test

`a_seed_with_packets_counts_with_no_error`.

## Cost

None.
