# 1301: Less memory for idle priorities

## The problem

Clearing new pages took 5 to 13% of a slice of `hall-16k` on a virtual machine. Page faults, sampled with their call stacks, showed 310 MB for building the switches, and up to 200 MB in the condenser.
Each switch had queues and PGs for nine priorities, and uses one or two. Each port had counters and a scheduler for all nine. The condenser's lists held a `Cow` of a whole record, although it makes few.

## The changes

- **A priority's row of a table is allocated when it is first written.** A row that does not exist has a number beyond all cells, so the check of bounds is the only test when reading. The full check of invariants still covers such rows, on copies of their first values.
- **A port keeps inline counters for the three priorities that are in use by default.** The others and the weighted scheduler's times are allocated when needed. A run with other priorities follows one more pointer for each packet that is not of a port's usual one.
- **The condenser boxes the records that it makes.** Its entries take two words.

| Peak memory in MB, one run each | Before | After the tables, the ports and half of the condenser's change |
|---|--:|--:|
| `quiet`, DCQCN, 30 ms | 479 | 373 |
| `checkpoint`, sprayed, 1.5 ms | 790 | 636 |
| `rings`, trimmed, 150 µs | 1,313 | 1,073 |

Four small changes came with these, and none was timed alone: a scoreboard takes an ACK without a branch for each packet, a reorder buffer is searched from its end and prefetched once for each QP,
the checks at a barrier prefetch their queues and PGs, and the length of a path is usually found without a search. The hosts' time under spraying and trimming did not change beyond the noise.

## What is left

On `alltoall` the thread groups take 95 MB, the extensions of packets 55 MB and the send queues 45 MB. Records grow by doubling, and touch 150 MB.
