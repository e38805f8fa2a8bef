# A Slurm task that waited for the servers was not requeued

## How it showed

An outside check of the queue found it at commit 265ee6e6. A worker whose result could not be stored outlasted its time limit, and the task ended as TIMEOUT.

## Cause

Slurm gives 60 s of notice, and a worker waited for up to 120 s.

## Fix

After [SIGUSR1](slurm-worker-that-is-preempted-takes-no-checkpoint.md) a worker waits for at most 45 s.

## Test

`a_worker_under_slurms_script_ends_within_its_notice_although_no_server_takes_its_result` in `cluster/moves.rs`. With a real Slurm, the task was requeued after 90 s of 120.

## Cost

A checkpoint or a result that takes longer is given up, and is computed again.
