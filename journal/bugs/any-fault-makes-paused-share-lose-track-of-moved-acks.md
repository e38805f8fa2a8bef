# With any fault, `paused_share` lost track of moved ACKs

It was found by an outside check of the packet engine's metrics.

## How it showed

A fault that never begins turned 90% into 0%, and the reverse, with one digest.

## Cause

Senders recorded no moves if switches recorded paths, and those show only data.

## Fix

Senders always record their moves, and each period between faults is traced with the paths that the QP had then. A move off a dead port is still not recorded, and then all shortest ways back count.

## Test

`a_qp_that_timeouts_move_is_followed_also_if_paths_are_recorded_or_there_are_faults`.

## Cost

A row of `moves` for each move, and in a condensed run a further row of `transfers`. Stored runs lack those rows, and must be run again.
