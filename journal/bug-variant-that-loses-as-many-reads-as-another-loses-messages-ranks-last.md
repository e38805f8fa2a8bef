# A variant that lost as many reads as another lost messages ranked last

## How it showed

A tester of [the fix for a variant that loses two reads](bug-variant-that-loses-two-reads-ranks-behind-two-that-lose-an-iteration.md) had it lose 8 reads where the others lost 8 and 32 messages. It alone met the requirement, and beat each of them alone, but was last of the three.

## Cause

That fix left out the tie.

## Fix

In a tie it takes the place of the variant that it ties with, so that the requirements decide.

## Test

`a_variant_that_loses_as_many_reads_as_another_loses_messages_is_level_with_it`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix.

## Cost

None.
