# A run bounced between equal workers that only helped

## How it showed

An outside check of the queue found it at commit 265ee6e6. A long run had 10 to 13 attempts in 30 s, on four workers of one thread.

## Cause

A helper was offered as a lender under the name of its run, and a swap counted on the threads of that run's leader.

## Fix

A worker says how many cores each helper has, and a move counts on those. Helpers are not swapped. Each move also doubles the time that a run must stay, so wrong estimates cannot move it often.

## Test

`a_run_moves_to_the_cores_that_a_helper_has_and_not_to_those_of_the_helpers_leader` and `each_move_doubles_the_time_that_a_run_must_stay` in `server/moves.rs`. In the script, the run has one attempt in 60 s.

## Cost

The simulation's verdicts take 1.04 times the best schedule in the median and 1.23 at worst, against 1.02 and 1.20. The simulated worker has changed too, so not all of that is this fix's.
