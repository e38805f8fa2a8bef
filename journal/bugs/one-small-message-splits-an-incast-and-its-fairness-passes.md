# One small message split an unfair incast into two fair ones

It was found by an outside check of [the fix that joins instants into one incast](one-nanosecond-splits-an-incast-and-its-fairness-passes.md).

## How it showed

Seven hosts started 1 MB at 0, and 24 at 1 ns, with a fairness of 0.65. When an eighth sent 20 kB at 0, there were two incasts, and `fairness_min` was 1.00.

## Cause

An instant with eight senders, of which fewer than eight sent large messages, went whole to the search for small ones.

## Fix

Every large message goes to the search for large ones. Such an instant waits for one window, and gives up the messages that an incast of large ones has taken. The rest is an incast if it still has eight senders.

## Test

`one_small_message_does_not_split_an_incast_of_large_ones` in `crates/cli/tests/cli/dilution.rs`.

## Cost

None.
