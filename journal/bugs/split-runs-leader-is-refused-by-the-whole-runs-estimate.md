# A split run's leader was refused by the estimate for the whole run

## How it showed

An outside review of the queue suspected it. A run that is estimated at 350 MB was split over two workers that may each have 300 MB, and it failed for its size.

## Cause

The leader reserved the memory of every node, although its followers hold their own. So `--processes` never helped workers whose limit was that of their machine.

## Fix

The leader reserves its own share of the nodes. Its worker still measures what it really takes.

## Test

`a_split_runs_leader_is_not_refused_for_the_nodes_that_its_followers_hold`.
