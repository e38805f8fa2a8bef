# After one crash on the large worker, a small worker used up a run's tries

## How it showed

An outside trial of the fixes to the cluster's queue killed a run's process on the only worker that it fitted. A small worker then took the run 50 times, and it failed.

## Cause

Once every worker was suspect, all were eligible, and being too small was only one more suspicion. Each lack of memory counted against the run.

## Fix

A worker that is too small gets the run only when no larger one is there or awaited, and never as a backup attempt. A lack of memory uses up no tries. A worker also reports the limit by which it refuses estimates, such as `FABRIC_BENCH_MEMORY`, since it otherwise passed for the largest.

## Test

`a_run_that_crashed_on_the_only_worker_that_it_fits_waits_for_that_one`, `workers_that_are_too_small_or_too_few_never_use_up_a_runs_tries` and `a_run_that_one_worker_refuses_by_its_estimate_goes_to_one_with_a_higher_limit`.

## Cost

A run waits for as long as the only worker that it fits has a full disk.
