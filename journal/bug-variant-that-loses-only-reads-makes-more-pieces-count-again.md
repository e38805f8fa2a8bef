# A variant that lost only reads made more pieces count again

## How it showed

A tester of [the fix for a third variant](bug-third-variant-lets-the-one-that-gives-up-win.md), which caused it, had two variants lose the same iteration in 8 and in 32 messages. A third that lost only 12 reads put the one that met the requirement last.

## Cause

A variant was held behind every one with a comparable cut that lost fewer messages, and one that lost no part of a collective counted as comparable with all.

## Fix

Only one that lost part of a collective, and cut it alike, holds it back.

## Test

`a_variant_that_loses_only_reads_does_not_make_more_pieces_count_again`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix.

## Cost

The three pairs, each taken alone, form a cycle, so one of them must give. A variant that lost only other messages is now compared by iterations when other cuts are present, and by messages when they are not.
