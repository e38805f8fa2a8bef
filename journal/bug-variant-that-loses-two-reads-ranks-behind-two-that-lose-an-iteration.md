# A variant that lost two reads ranked behind two that lost an iteration

## How it showed

A tester of [the fix for a variant that loses only reads](bug-variant-that-loses-only-reads-makes-more-pieces-count-again.md), which caused it, had that variant lose 2 reads where the others lost 8 and 32 messages. It beat each of them alone, and was last of the three.

## Cause

It no longer held any other back, and two reads counted as two iterations.

## Fix

A variant that lost no part of a collective holds the others back if it lost fewer messages than every one that did. That forms no cycle.

## Test

`a_variant_that_loses_fewer_reads_than_any_other_loses_messages_stays_first`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix. It shares its scenario with the earlier fix's test, whose checks are unchanged.

## Cost

None.
