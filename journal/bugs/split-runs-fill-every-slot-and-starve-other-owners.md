# Split runs filled every slot, and starved other owners

## How it showed

An outside check of the queue found it at commit 265ee6e6. Two split runs were on both of two workers of one core. A colleague's run of 10 ms was still queued after 45 s.

## Cause

A part of a split run holds no core, but it held one of the slots that limit a worker's waiting results.

## Fix

Parts hold no slot. A worker has at most two of each owner's for each thread, so another owner's split run can start too. A server learns that a sweep is split when it first reads one of its jobs.

## Test

`split_runs_that_fill_every_worker_keep_no_other_owners_run_from_starting` in `cluster/splits.rs`, and `every_owner_whose_run_fits_gets_a_turn_at_cores_and_memory` in `server/simulation/tests.rs`.

## Cost

With several owners a worker has more parts at once. The system shares the cores among them.
