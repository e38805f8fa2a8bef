# Large runs starved behind a sweep of small ones

## How it showed

An outside check of the queue found it at commit 265ee6e6. On a worker of 620 MB, Bob's runs of 200 MB got 72 results in 76 s, and Alice's of 450 MB got none.

## Cause

A sweep that did not fit beside a worker's runs was passed over, and nothing ever made room.

## Fix

Memory is borrowed as cores are. A worker says how many bytes each sweep lacks, and what each of its runs would free. If those runs would have to lend their cores, the large run is given to the worker with them as its lenders. It starts when they have been handed on, or have ended.

Keeping the worker's free cores idle until the run fits would be simpler, but takes as long as the longest small run. The entry on [the state machine](../1760-one-state-machine-for-attempts.md) has what the simulation found in the first form.

## Test

`every_owner_whose_run_fits_gets_a_turn_at_cores_and_memory` in `server/simulation/tests.rs`. In the script, Alice got 3 results and Bob 7 in 31 s.

## Cost

Shares are still counted in cores. So an owner of large runs can leave many cores idle, until the two owners have equally many runs.
