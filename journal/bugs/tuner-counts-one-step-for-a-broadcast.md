# The tuner counted one step for a broadcast between servers

Found by an outside check of the packet engine.

## How it showed

For a broadcast of 64 MiB over four servers of eight NICs, the model chose Simple, and NCCL chooses LL128.

## Cause

NCCL counts one step only if all channels visit the GPUs in the same order, and otherwise one for each rank. We read that in `src/tuning/ring.cc` of NCCL 2.32.7. The same lines take the ring's latency for that step even with one GPU in each server, where the model took the tree's.

## Fix

Rings that enter a server by different NICs have different orders, so the tuner counts a step for each rank, at the ring's latency. The rules `simplified` are unchanged, and so is a broadcast inside one server, for which [920](../920-the-tuner-and-a-latency-for-each-protocol.md) still lacks a log.

## Test

The engine's `the_tuner_counts_a_step_for_each_rank_of_a_broadcast_whose_rings_differ`.

`rings_enter_a_rack_of_72_gpus_by_only_as_many_nics_as_nvlink_can_feed` now names its protocol, and asserts what it did. Its broadcast of 2 MiB would get LL, which uses three channels and so cannot show 16 rings.

## Cost

Digests change for broadcasts and reduces between servers, at the sizes whose protocol changes.
