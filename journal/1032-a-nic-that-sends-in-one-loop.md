# 1032: A NIC that sends in one loop, and less work for each sprayed packet

## The problem

Cachegrind counted 128 GPUs on two planes. Under DCQCN, the hosts' loop and the ports took 250 instructions and 2.6 mispredicted branches for each transmission, although most packets belong to a burst (journal 181).
Each packet was a timer that looked at both ports twice, and the timers alternated unpredictably with arrivals. Under `trimmed`, the loss detector and the choice of a port added 240 instructions.

## The design

- **A quiet packet does not wait for the ports.** A data packet that is in order and needs no ACK changes only its receiver's state and its port's counters. Transmissions and pacing timers read neither.
  So the host takes it at once, unless a timer of the slow path or an RTO comes first, or a control frame is waiting.
- **Bursts are sent in one loop**, until the next other packet or timer. The loop keeps the order of time across ports, so it needs no argument that they are independent.
- **One of two ports is chosen without a branch**, both to serve it and to spray on it.
- **The loss detector works out its deadlines once** for each look, and not at all where it expects no loss. Ports are probed only if one is silent or suspected.
- **A receiver keeps its fast path** once its reorder buffer is empty again. One packet out of order had ended that for good.

All digests are the same. The scheduler's tests compare with an engine that gives a host every packet in order of time, and one of them has two ports, an incast and a freeze.

## Measured

These are CPU nanoseconds for each transmission, measured as in [1031](1031-prefetching-in-batches.md). The first two changes were turned on together, in one build, and only the hosts are counted.

| DCQCN | `hall-rings` | `hall-gradients` | Kestrel | `kestrel-pinned` |
|---|--:|--:|--:|--:|
| Off | 62 | 72 | 45 | 34 |
| On | 54 | 61 | 42 | 36 |

The other three were measured only together with the batches of 1031, over the hosts and the scheduler. So what each gains by itself is not known. The second row is the range of three runs.

| | `rings`, DCQCN | `rings`, HPCC | `gradients`, sprayed | `gradients`, trimmed | `quiet` | Kestrel | Pinned |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 108 | 113 | 178 | 237 | 69 | 80 | 69 |
| After | 105 to 106 | 106 to 107 | 144 to 151 | 189 to 190 | 66 to 71 | 82 to 86 | 64 to 66 |

## What is left

The floor for a NIC and its inbox is about 12 ns, so we are far from it. Most of the rest is waiting for memory.

- A QP takes eight lines, and its scoreboard, its sprayer and its packets in flight are three more allocations. The prototype's QP is one line. Flat state for QPs was not begun.
- Sorting takes 86 instructions for each transmission. A host with two ports could merge two runs instead.
- The mail between threads was not profiled, since the machine had no idle cores.
