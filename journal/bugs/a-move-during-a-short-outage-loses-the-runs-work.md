# A move during a short outage of the servers lost the run's work

## How it showed

An [outside check of moves](../1270-checking-runs-that-move.md) paused two or all of three servers for 5.5 s, just as a worker got SIGTERM. The worker said that it had handed its run on, and the next attempt began from time zero.
So did an attempt that started while the servers were paused for 3 s, although two of them had its checkpoint.

## Cause

A checkpoint was offered to each server once, since the next would come soon. But a run that is stopping takes no next one.
An attempt also asked for the list of checkpoints only once, for 2 s, and took silence to mean that there were none. Its own first checkpoint then replaced them, however many hours they held.

## Fix

For up to 30 s, a run that is stopping offers its checkpoint until a server has it. An attempt likewise asks for the list until most servers have answered, and for a piece while a server that may have it is unavailable.

## Test

`a_successor_and_a_run_that_is_stopping_outwait_an_outage_of_the_servers`, in `worker/checkpoints.rs`. All three trials now go on from the checkpoint.

## Cost

A worker that can reach only a minority of the servers waits for 30 s before each attempt but a run's first.
