# A variant that tied in reads with two lost iterations ranked behind one

## How it showed

A tester of [the fix for a tie](bug-variant-that-loses-as-many-reads-as-another-loses-messages-ranks-last.md) had a variant lose 16 reads, where one rival lost two iterations in 16 messages and another lost one in 32. It alone met the requirement, and beat each of them alone, but the last won.

## Cause

In a tie it took the place of the rival with the fewest messages, which need not be the best place.

## Fix

It takes the best place among those that lost part of a collective, as the tester proposed. Nobody has tried to break this last change.

## Test

`a_variant_that_ties_in_reads_with_two_lost_iterations_is_level_with_one`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix.

## Cost

None.
