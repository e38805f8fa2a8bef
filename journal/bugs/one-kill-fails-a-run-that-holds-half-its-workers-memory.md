# One kill failed a run that held half of its worker's memory

## How it showed

An outside check of the queue found it at commit 265ee6e6. One SIGKILL at 340 of 600 MB failed the run as too large. Asked for again, it finished on the same worker.

## Cause

Any SIGKILL above half of the limit was taken for the kernel's, and for proof that the run does not fit.

## Fix

The worker reads the kernel's count of such kills in `/proc/vmstat`. If that has not risen, the kill is a crash. If it has, the run goes on from its checkpoint in a new process, and is too large only if it is killed again before the next checkpoint.
The first form did that only for whole runs. The simulation's seed 670 then failed a split run by one kill of its leader.

## Test

`a_run_is_too_large_only_if_the_kernel_kills_it_twice_before_it_gets_further` in `worker/state/tests.rs`, and `a_kill_neither_fails_a_run_that_fits_nor_keeps_cores_idle` in `server/simulation/tests.rs`. No test has a real kill by the kernel.

## Cost

A run that does outgrow a control group takes one more try to say so.
