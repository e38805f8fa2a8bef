# The estimate of a run's time ignored `until`

## How it showed

`run` warned that a slice of `hall-16k` would take about 6 hours. It stops at 250 µs, and took 30 s.

## Cause

The estimate rested on a census of the whole load.

## Fix

`Census::until_stopped` keeps of each load the share that is due by then, and no more than its hosts' NICs can send by then. `describe` and the warning use it. The memory is still that of the whole load.

That left jobs too high, because they compute for much of the time, and their later stages wait. `model/workload/job/timeline.rs` now schedules one pipeline's operations as if nothing were congested, and gives the share of each kind of traffic that is sent by then.

| `experts`, million transmissions | `until=2ms` | `5ms` | `20ms` |
|---|--:|--:|--:|
| The run | 0.25 | 0.90 | 3.99 |
| By the NICs' rates alone | | 4.1 | |
| By the schedule | 0.45 | 1.24 | 4.33 |

## Test

`the_census_of_a_stopped_run_counts_what_it_sends_by_then`, `the_census_of_a_stopped_job_allows_for_its_computation_and_its_pipeline` and `a_run_is_expected_to_take_only_as_long_as_its_until_allows`.
