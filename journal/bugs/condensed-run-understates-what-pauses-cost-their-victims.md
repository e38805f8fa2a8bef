# A condensed run understated what pauses cost their victims

It was found by an outside check of the packet engine's metrics.

## How it showed

It gave 2,048 messages and 1.19 times, for 20 and 12.1.

## Cause

The mean of a whole transfer stood for the few slices that met the pauses.

## Fix

Such victims are named by their tag, with no count or slowdown.

## Test

`an_episode_of_a_condensed_run_gives_no_counts_or_slowdowns_that_only_slices_could_show`.

## Cost

`messages` and `slowdown` of a victim can be null.

The first test used one scenario for this bug and for the count of senders that had backed off. That scenario has no victims even with
all its rows, so the test could not show this bug. Its assertions now run on a scenario that has victims, in a test of their own.
