# One write beside two full disks stopped every fetch

## How it showed

An outside trial of the fixes after c35146c9 found it. Two of three disks were completely full, and only the third stored a deletion. From then on no server served any result.

## Cause

A server refused every request as soon as it failed to copy any peer's record. The third server's reads waited for its own record to reach a majority.

## Fix

- A server is unhealthy only if the records that it cannot store keep it from hearing a majority. The two full servers still hear each other.
- A query also ends once it has heard a majority of the *other* servers, and the catalog has all of their records. Whatever was confirmed or shown before is in one of those stores, so the server's own unsettled records need not be waited for.

## Test

`every_server_serves_results_while_two_full_disks_hold_up_a_deletion` in `crates/cli/tests/cli/cluster/small_disks.rs`. The simulation of replicas has `queries_are_linearizable_…` for the second rule.
