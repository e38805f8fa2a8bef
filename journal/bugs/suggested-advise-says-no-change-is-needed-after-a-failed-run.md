# The suggested `advise` skipped the seed that had failed

It was found by an outside check of searches.

## How it showed

After a failure on seed 70, the suggestion answered that no change is needed.

## Cause

It kept the first seed and dropped `--seeds`.

## Fix

Its seeds reach from the first to the last of the worst seeds of the misses. Covering every seed that failed was the other way, but a few rare failures among 150 seeds would then use up the search's budget.

## Test

`the_suggested_search_has_the_seed_on_which_the_run_failed`.

## Cost

A search after several misses may compare its candidates on more seeds.
