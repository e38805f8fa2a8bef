# A variant that lost only reads levelled one lost iteration with two

## How it showed

A tester of [the fix for a variant that loses two reads](bug-variant-that-loses-two-reads-ranks-behind-two-that-lose-an-iteration.md), which caused it, saw a variant that lost two iterations rank before one that lost one, behind a third that lost 3 reads. The winner was right.

## Cause

Both were moved to the place just behind the third, which discarded their own counts.

## Fix

The third is put before them, and they keep their places among themselves.

## Test

`a_variant_that_loses_only_reads_does_not_level_one_lost_iteration_with_two`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix.

## Cost

None.
