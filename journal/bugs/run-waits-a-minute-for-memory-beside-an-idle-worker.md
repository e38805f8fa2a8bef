# A run waited a minute for memory beside an idle worker

## How it showed

An outside check of the queue had a run wait for the memory of a long run that took no checkpoints. An idle worker joined, and got the waiting run only after 58 s.

## Cause

A worker offered the memory of every run, even of one that it would never hand on. The borrower's attempt was open meanwhile, so no other worker could take the run.

## Fix

A run that takes no checkpoints, or whose checkpoints no server takes, frees its memory only by ending. It is offered and waited for only until it is 10 s old. The borrower then goes back to the queue.

We weighed two other ways, and built neither. If such a run were never offered, a sweep of short ones would refill every gap and keep a large run out. If only the wait were shorter, the borrower would have a new attempt every few seconds for as long as the lender runs.

## Test

`no_run_waits_for_the_memory_of_a_long_one_that_cannot_be_handed_on` in `worker/state/tests.rs`.

## Cost

No room is made among runs without checkpoints that last over 10 s. A large run waits in the queue until enough of them have ended together, and a sweep of them can keep it out for as long as that lasts.
A run still waits up to a minute for a lender's window, span or test of cycles, even if another worker comes free meanwhile.
