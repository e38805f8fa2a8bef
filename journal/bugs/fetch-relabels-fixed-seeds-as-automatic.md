# A fetch relabelled runs of fixed seeds as automatic

## How it showed

Fetching a round of `--seeds auto` into a folder that had the same runs from `--seeds 5` turned its call from `clear` to `unsure`.

## Cause

The fetch wrote `auto_seeds` into every summary of the sweep.

## Fix

It writes that only into the folders that it made.

## Test

`a_clusters_report_and_a_fetched_copy_know_whether_their_seeds_were_automatic` in the command's tests.
