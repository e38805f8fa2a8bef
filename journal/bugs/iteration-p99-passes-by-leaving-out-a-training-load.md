# `iteration_p99` left out a `[[training]]` load

It was found by an outside check of the packet engine's metrics.

## How it showed

It passed with a small job's 0.19 ms, while iterations took 7 ms.

## Cause

Only jobs offered that metric.

## Fix

A training load offers it too. Each iteration lasts until the next begins, so their mean is `iteration_time`.

## Test

`a_quick_job_does_not_hide_the_slow_iterations_of_a_training_load`.

## Cost

One more figure.
