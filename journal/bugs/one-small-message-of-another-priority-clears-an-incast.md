# One small message of another priority cleared an incast

It was found by an outside check of the packet engine's metrics.

## How it showed

The answer was `no_pause_needed` beside 1,655 pauses.

## Cause

An incast took the priority of its first row.

## Fix

Each priority has its own incasts. Taking the priority with most bytes would still hide the pauses of a lossless minority.

## Test

`a_small_message_of_another_priority_does_not_clear_an_incast`.

## Cost

Eight senders that are divided between two priorities are no incast.
