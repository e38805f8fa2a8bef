# A fetch gave up the rest if a run was deleted meanwhile

## How it showed

An outside check of the queue found it at commit 265ee6e6. `runs fetch --sweep` had 9 of 19 results, and exited with 2.

## Cause

A run without a result was an invalid request, and one that had been deleted was bad input.

## Fix

Both are now `over`, which a fetch goes on past and which exits with 3.

## Test

`a_fetch_goes_on_past_runs_that_have_been_deleted_or_queued_again_since_it_began` in `cluster/repeats.rs`.

## Cost

`runs/verify` answers 410 for a run without a result, and not 400.
