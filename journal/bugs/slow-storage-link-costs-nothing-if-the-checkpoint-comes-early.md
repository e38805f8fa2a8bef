# A slow storage link cost nothing if the checkpoint came early

It was found by an outside check of searches.

## How it showed

It cost 0 GPU-hours with 7 iterations, and 14.4 with 32.

## Cause

The later half of the iterations had no checkpoint.

## Fix

The extrapolated iterations are whole periods of the checkpoints. The case gives 13.2 and 13.8.

## Test

`a_short_run_gives_the_cost_of_slow_checkpoints_that_a_run_as_long_as_the_failure_has_or_none`, which compares with a run that outlasts the failure.

## Cost

A run with less than a period after the failure gives no figure.
