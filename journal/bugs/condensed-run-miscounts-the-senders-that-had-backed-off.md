# A condensed run miscounted the senders that had backed off

It was found by an outside check of the packet engine's metrics.

## How it showed

It said 4 of 4 for 2 of 4.

## Cause

A row stands for a whole transfer, and keeps only its first back-off.

## Fix

An episode gives no count if such a row was under way at its origin. Keeping every back-off and idle time would undo the condensing. `explain --slices` makes the rows again.

## Test

`an_episode_of_a_condensed_run_gives_no_counts_or_slowdowns_that_only_slices_could_show`.

## Cost

A large run of collectives alone has no such sentence.
