# Two servers got a ring where NCCL takes a tree

## How it showed

Two servers of 8 A100s with NICs of 100 Gb/s got a ring at 1 GiB, and 97.6 GB/s. A tree gives 180.

## Cause

The tuner gave a tree the rings' bandwidth on any number of servers. NCCL 2.32.7 raises a tree's speed inside a server to twice that of the network, and uses that speed on two servers.
Both were confirmed in `src/graph/search.cc` and `src/tuning/tree.cc`.

## Fix

The search raises the speed, and the tuner has each GPU architecture's limits. [Journal 920](../920-the-tuner-and-a-latency-for-each-protocol.md) has the design.

## Test

`nccl::two_servers_get_a_tree_where_nvlink_and_the_gpus_can_outrun_their_nics` in the engine, and `nccl::a_run_of_two_servers_from_before_the_tuner_s_rules_keeps_its_ring` in the command.

## Cost

Digests change wherever the choice does. A stored run is read and repeated with `nccl.tuner_rules = "simplified"`.
