# The estimate of a run's time ignored `until`

## How it showed

`run` warned that a slice of `hall-16k` would take about 6 hours. It stops at 250 µs, and took 30 s.

## Cause

The estimate rested on a census of the whole load.

## Fix

`Census::until_stopped` keeps of each load the share that is due by then, and no more than its hosts' NICs can send by then. `describe` and the warning use it. A job that computes for much of that time is overestimated. The memory is still that of the whole load.

## Test

`the_census_of_a_stopped_run_counts_what_it_sends_by_then` and `a_run_is_expected_to_take_only_as_long_as_its_until_allows`.

## What is left

For jobs the count is still too high. `describe experts --set until=5ms` predicts 4.1 million transmissions, and the run makes 0.9 million. The test has no job.
