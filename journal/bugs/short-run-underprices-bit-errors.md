# A short run underpriced bit errors

## How it showed

It was a known issue. Four iterations gave 290 GPU-hours a year, and a hundred gave 6,093.

## Cause

The cost is that of rare timeouts of 4.3 s, which a short run seldom meets.

## Fix

The verdict calculates the expected timeouts from the job's collectives, and counts those in place of the run's own. [Journal 532](../532-the-cost-of-bit-errors.md) compares that with long runs.

## Test

`sick_links::bit_errors_cost_their_timeouts_however_short_the_run_is` and `sick_links::a_short_run_prices_rare_timeouts_as_a_long_run_meets_them` in the command's tests.

## Cost

`verdict.json` no longer has `may_miss_timeouts`.
