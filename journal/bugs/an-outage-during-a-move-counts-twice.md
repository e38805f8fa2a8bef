# An outage in the middle of a move counted as two losses

## How it showed

[The outside check of moves](../1270-checking-runs-that-move.md) noted that three such outages failed a healthy run, where six are allowed.

## Cause

An heir's loss did not count while the attempt before it was open. After one outage the two leases end in either order, and if the older ended first, both counted.

## Fix

An attempt records whose heir it is. Its loss does not count if that attempt's loss does, and it has neither stored a checkpoint nor got an heir of its own.

Counting only the loss that leaves a run with no attempt would be simpler. But a run that hangs each machine always has an heir, and would then never fail.

## Test

`an_outage_in_the_middle_of_a_move_is_one_loss_whichever_lease_ends_first` and `the_loss_of_an_heir_counts_once_it_has_stored_a_checkpoint`, in `run/tests.rs`.
