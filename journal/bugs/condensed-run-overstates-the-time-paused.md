# A condensed run overstated the time paused

## How it showed

Found by a review of the changes. Small all-reduces took turns on four QPs. `paused_share` was 6.56% with every row, and 8.04% condensed, which failed a limit of 7%.

## Cause

A transfer that spanned several collectives counted for all between its first and its last, also those that used another QP.

## Fix

A transfer records which collectives it carried, as [a pattern that repeats](../610-totals-of-losses.md). It also ends when a timeout moves its QP. For an earlier folder the figure has an interval, whose lower end counts only the first and last collective of each transfer.

## Test

The command's `a_connection_counts_only_for_the_collectives_that_it_carried`, and the engine's test of `Turns`.
