# Recording paths turned a failed limit on pauses into a pass

It was found by an outside check of the packet engine's metrics.

## How it showed

It gave 0% for 90%.

## Cause

No moves were recorded, and without faults the `paths` table was not read.

## Fix

It is [that of the bug with faults](any-fault-makes-paused-share-lose-track-of-moved-acks.md).

## Test

`a_qp_that_timeouts_move_is_followed_also_if_paths_are_recorded_or_there_are_faults`.

## Cost

The same.
