# A run moved to a broken machine again and again

## How it showed

`a_machine_on_which_every_run_dies_cannot_use_up_the_tries_of_sound_runs` hung at a load average of 250. The sound worker's run got a small share of a core, so the broken worker, which was always idle, looked faster.
The run moved there, crashed, went back, and moved again about every 20 s.

## Cause

A run avoids the machines of the crashes that count against it. Each move stores a checkpoint, and that forgives the crashes before it.

## Fix

A worker whose last attempt crashed says so when it asks for work, and is no run's heir until it has committed a result. Only a stalled run may still go there.

## Test

`no_run_moves_to_a_worker_whose_last_attempt_crashed` in `server/moves.rs`. The test that hung is unchanged.
