# A job that failed took ten times its estimate of memory

## How it showed

Found by a review of the admitted limits. A rank of an all-reduce of 500 iterations on 64 hosts crashed. The run was estimated at 150 MB, and took 1.7 GB.

## Cause

The simulation itself took 140 MB. But the condensed run kept 2 million rows of slices that failed unsent, for which the estimate has no room. The checker then copied each of those rows into a map, to await its delivery.

## Fix

A condensed run keeps 16,384 such rows, besides those that show each iteration, since its totals of the others are exact. The checker keeps only the receiver of a message that was never sent, which helps runs with every row too.

## Test

The command's `a_job_that_fails_keeps_no_more_rows_than_its_estimate_of_memory_allows_for`.
