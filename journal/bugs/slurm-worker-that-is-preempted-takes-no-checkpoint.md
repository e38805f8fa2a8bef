# A preempted Slurm worker took no checkpoint

## How it showed

An outside check of the queue found it at commit 265ee6e6. In 13 of 27 tries, `scontrol requeue` ended the worker without one.

## Cause

Slurm signals every process of a task. The script passed its SIGTERM on, and a second one ends a worker at once.

## Fix

The script passes every signal on as SIGUSR1, which stops a worker and never counts as a second signal.

## Test

`a_worker_under_slurms_script_stores_a_checkpoint_however_often_it_is_signalled` in `cluster/moves.rs`. With a real Slurm, 20 of 20 tries stored one.

## Cost

None.
