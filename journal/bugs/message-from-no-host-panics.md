# A message from a host that does not exist made the explanation of a miss panic

## How it showed

The fuzzer found it, with [long random inputs to the target `cells`](../670-fuzzing-again.md). One row of `messages` had the source 164 in a fabric of 22 nodes, and the folder's hashes were renewed. Explaining a missed requirement then panicked with an index out of bounds.

## Cause

The search for path collisions asked the topology for the ports of each pair of hosts in the table.

## Fix

Only pairs of the topology's hosts are considered.

## Test

`a_message_from_no_host_can_be_explained`, in `crates/fuzz/src/files/cells.rs`.
