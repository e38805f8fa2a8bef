# An interactive run waited if two owners' sweeps overlapped

## How it showed

An outside check of the queue found it at commit 265ee6e6. Both cores had runs that Alice's and Bob's sweeps had in common. Bob's run of 10 ms was still queued after 35 s.

## Cause

Every owner of a run had to give way, and Alice owed Bob nothing, since a common run counts for both.

## Fix

A run that the borrower's own sweep wants gives way to a new interactive run, or to one that has stood still for 10 s.
The first form asked that the common run be 10 s old. The simulation's seed 245 then starved Bob behind common runs of 2 s. It also showed that a core which a common run had just left was kept from one of its own owners.

## Test

`every_owner_whose_run_fits_gets_a_turn_at_cores_and_memory` in `server/simulation/tests.rs`. In the script, the run begins after 0.5 s.

## Cost

The other owner of a common run may have one core less for a turn.
