# `buffer` said that no size will do if `until` had stopped its runs

## How it showed

A trial of a lead on `advise --until` found it. With `--until 100us`, no buffer up to 128 MB met a limit of 1 s. `tune` said that nothing beat the defaults, and `advise` asked for a larger budget.

## Cause

A search took a run that does not pass for one that fails.

## Fix

A search exits with 2 if `until` stopped all its runs. If it stopped only some, `buffer` says that no size is sure to pass.

## Test

`no_search_draws_a_conclusion_from_runs_that_were_stopped`.

## Cost

The error comes after the runs, since `until` may rightly stop only the slow candidates.
