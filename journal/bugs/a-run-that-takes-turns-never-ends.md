# A run that took turns with another owner's never ended

## How it showed

An [outside check of moves](../1270-checking-runs-that-move.md) gave two owners one core. One had a packet run whose watchdog acts near its end, and which takes 32 CPU seconds alone.
After 241 s and 108 CPU seconds it had not ended. Ten attempts in a row had each simulated to the end, and had been handed on after 10 s.

## Cause

A run whose watchdog has acted is repeated from its start, to test its cycles of pauses. That test has no checkpoints, and it took longer than a turn, so every turn began it again.
A sampled run's windows have no checkpoints either. Each turn threw away those that were under way, on the leader and on every helper, and a helper that lent one core lost the windows on all its others.

## Fix

The end of a turn breaks off no work that lacks a checkpoint, and the borrower shares the cores meanwhile.

- The engine tells its store when it has taken its last checkpoint, and the run then goes on to its end.
- A sampled run's leader hands out no more windows, and stops once those under way have ended. If it is waiting for windows, it first gets one done.
- A helper takes no more windows, and gives each core back as it comes free.

We also considered letting each turn last for a share of all the work so far. That ends every run too, but it still throws work away, and it lengthens the turns of runs that have no need of it.

## Test

`the_end_of_a_turn_breaks_off_no_work_that_lacks_a_checkpoint` in `worker/supervision.rs`, `a_run_that_is_to_stop_gets_a_window_done_and_waits_for_those_under_way` in `gang/windows/board.rs`,
and `a_sampled_run_that_takes_turns_with_another_owner_ends_with_the_result_of_one_machine`. The engine's call to its store got its test later, in `sampled/tests/sampled/turns.rs`, and windows that outlast a turn theirs in [the simulation](../1760-one-state-machine-for-attempts.md). The trial above now ends after 45 s and 29 CPU seconds.

## Cost

Shares are unequal for as long as a window or a test of cycles lasts. A leader that is finishing its windows gives its helpers no new ones.
