# Fair rounds of small messages hid an unfair incast

It was found by an outside check of [the fix that joins instants into one incast](one-nanosecond-splits-an-incast-and-its-fairness-passes.md), which caused it.

## How it showed

An incast had a fairness of 0.67. Two groups of eight hosts then took turns with 1 kB every 8 µs, and `fairness_min` rose to 0.89 and passed. Two fair rounds of different sizes, 9 µs apart, gave 0.52.

## Cause

Instants of small messages were joined as large messages are, by overlapping windows. So the chain never ended, and it took in messages that never shared the link.

## Fix

An instant of small messages joins an incast only if it is as good as simultaneous with that incast's first instant. It must start sooner after it than the receiver's links could carry either side's bytes, and within 10 µs.

Asking whether the earlier messages had arrived would have given each scheme its own incasts.

## Test

`rounds_of_small_messages_do_not_merge_into_one_incast` in `crates/cli/tests/cli/dilution.rs`.

## Cost

The rows that the search sorts have six words in place of five.
