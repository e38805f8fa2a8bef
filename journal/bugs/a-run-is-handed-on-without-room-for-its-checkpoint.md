# A run was handed on although no server had room for its checkpoint

## How it showed

[The outside check of moves](../1270-checking-runs-that-move.md) found it by reading. While the servers' disks were full, a run that took turns would begin again at each turn.
A run with `stop_at_miss` had the same fault at any time: it takes no checkpoints, but its worker did not know that.

## Cause

A run's process reported that it had handed the run on, whatever had become of its last checkpoint.

## Fix

The process says whether a server has that checkpoint. If none has, the worker starts it again from the copy in its own folder, and has the servers release the heir.
It does not try again until a later checkpoint has been stored. A run with `stop_at_miss` tells its worker that it has no checkpoints.

Asking the servers for room beforehand would have been less code, but a run does not know the size of its last checkpoint, and an outage of over 30 s has the same effect.

## Test

`a_run_whose_checkpoint_finds_no_room_is_not_handed_on_and_keeps_its_work`, and `the_end_of_a_turn_breaks_off_no_work_that_lacks_a_checkpoint`.

## Cost

Such a run shares its cores with the borrower, so shares are unequal while the disks are full.
