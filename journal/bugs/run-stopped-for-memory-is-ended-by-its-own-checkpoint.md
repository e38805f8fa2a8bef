# A run that was stopped near the limit on memory was ended by its own checkpoint

## How it showed

A tester of the limits on memory found it. An incast over long cables grew beyond its estimate. Under `FABRIC_BENCH_MEMORY=300MB` the command stopped it at 287 MB, and then ran out of memory with no checkpoint stored.
So `--resume` began at 0, and ended in the same way.

## Cause

A checkpoint made three copies of the packets in flight: a list of each node's arrivals, the node's snapshot, and the encoding of all snapshots. Together they added 85% to the process.
A periodic checkpoint did the same, so it could end a run that took little more than half of its limit.

## Fix

The first and the last copy are gone for every checkpoint. Arrivals are encoded from where they wait, and the state is cut into blobs as it is encoded.

The snapshots are made only while the process takes under half of the memory at which its runs stop. Beyond that, the nodes are encoded straight into the store through a queue of 1 MB, and the run waits until the checkpoint is published.
The bytes are the same either way.

The fluid model still packs its whole state in memory, and a run in several processes still gathers their snapshots.

## Test

`a_run_whose_packets_fill_the_stated_limit_stores_its_checkpoint_within_what_is_left`, in `crates/cli/tests/cli/memory_limits.rs`.

## Cost

In a process beyond that half, a packet run stands still while its checkpoint is written, and encodes its nodes on one thread at a time. The interval between checkpoints grows with that pause, as it does with any other.
