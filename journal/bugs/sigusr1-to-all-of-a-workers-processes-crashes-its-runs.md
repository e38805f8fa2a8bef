# SIGUSR1 to all of a worker's processes crashed its runs

## How it showed

An outside check of the queue sent SIGUSR1 to a worker and its run's process together, as `systemctl kill` and `scancel --full` do. The attempt ended as `crashed` without a checkpoint, and three such stops failed the run.

## Cause

SIGUSR1 had become a way to stop a worker, but a run's process handled only SIGTERM and SIGINT.

## Fix

The process handles all three alike.

## Test

`a_worker_that_is_told_to_stop_stores_a_checkpoint_even_if_its_runs_get_the_signal_too` in `cluster/moves.rs` has this case too.

## Cost

None.
