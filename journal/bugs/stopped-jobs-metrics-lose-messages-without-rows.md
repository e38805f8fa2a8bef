# A stopped job's metrics lost messages that had no rows

## How it showed

A campaign of random scenarios found it. With seed 18560024 and `--until`, the full and the condensed run disagreed on whether a slowdown was infinite.

## Cause

Messages that were only counted went to any group of their tag, even one without slowdowns. A tag without any row was left out of `undelivered`.

## Fix

They go to a group that uses the network, and a tag without rows gets a group of its own.

## Test

`stopped_runs::a_jobs_later_operations_iterations_and_checkpoints_are_counted` holds the metric to the summary.
