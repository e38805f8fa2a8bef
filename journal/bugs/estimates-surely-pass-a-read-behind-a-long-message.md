# Estimates surely passed a small read that waited behind a long message

## How it showed

A small read beside background traffic took 75 to 82 µs with packets. The sampled engine surely passed a limit of 49 µs, and the fluid interval ended at 57 µs.

## Cause

One slice waited on its QP behind a message of 2 MB, and so inherited that message's error. Intervals were in proportion to the read's own time.

## Fix

The interval of a read or a write includes the error of what is ahead of it on its QP. [The figure itself is no better](../993-reads-behind-long-messages.md).

## Test

`contradictions::a_small_read_ends_when_the_long_message_ahead_of_it_does`, in the sampled engine's tests.
