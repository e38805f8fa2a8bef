# The cost of a pause

## The problem

`run incast --scheme pfc-only --set reads.bytes=32MiB` was slower than in the release, 8e71031c, and the goal is twice as fast ([1290](1290-the-new-core-against-its-goals.md)).
**It is now 1.13 to 1.25 times as fast as the release in CPU time on one thread, so the goal is still missed.**

The run has 2.1 million data packets and 1.1 million XOFFs, each with its XON. So every second packet pays for a whole pause, and none takes the switch's express path.
A transmission took 3,100 instructions, against about 600 on Kestrel, and no function had more than an eighth of them. A fifth of the time was in three short functions of PFC, which waited for the cache:
each of the 256 senders is touched only once in 160 µs.

## Method

The example `simulate` ran the incast with 16 MiB on one thread. The builds of a comparison shared one core of a virtual AMD EPYC, whose 32 cores had 150 to 250 runnable threads.
Figures are shares of the user time of d2cb7c9f, compiled in the same way, and differences under 4% are noise. Callgrind counted the instructions with 4 MiB. All digests were the same.

## What each change gains

Each row includes those above it. All but the last were built with some of [the changes that were then dropped](1541-three-changes-that-gained-nothing.md), and the second with the comparison of timers below.

| Change | Time, in each comparison | Million instructions |
|---|---|--:|
| None, but for those that were dropped | 1.03, 0.94, 1.03 | 1,666 without them |
| A port works out the five times of PFC when it is built. A PFC frame is not boxed. A PG that uses its headroom is not considered for XON | 0.93, 0.89, 0.97 | 1,601 |
| An XOFF cancels a NIC's timers for the expiry of earlier ones. A PFC timer does not run the workload, and a pause frame does not prefetch it | 0.84, 0.80, 0.83, and later 0.91, 0.93, 0.95, 0.92 | 1,426 |
| A host that gets only pause frames prefetches its port's state of pauses | 0.85, 0.84, 0.87, 0.82, beside those later four | Not counted |

The changes within a row were not timed apart. In the second row, the functions that lost their arithmetic took about 70 million instructions fewer. In the third, the hosts' loop with its prefetching took 78 million fewer.
A fabric without scale-up domains also lost its table of them, which had 0.5% of the samples on Kestrel. No gain of that could be measured.

The whole command then ran three times with `--threads 1`, each time on one core with both earlier builds. The new build has other work on the end of a run too.

| CPU-seconds | First | Second | Third |
|---|--:|--:|--:|
| 8e71031c | 2.31 | 2.27 | 2.54 |
| d2cb7c9f | 2.29 | 2.43 | 2.71 |
| Now | 1.85 | 2.02 | 2.21 |

Five loads with few pauses took 0.99 to 1.02 of their time, in three comparisons each: Kestrel under DCQCN and HPCC, its advised version, `kestrel-pinned` and the hall's all-to-alls.
A port's rare state is 40 bytes larger. In a run on several processes, a host that gets out-of-band events and no packets no longer has its workload prefetched. That was not timed.

`scripts/same-results` found the summaries and tables of d2cb7c9f in all of 356 hostile scenarios. Of those, 220 had pauses, 332 also ran on threads or in processes, and 54 were resumed.
`kestrel` and `kestrel-pinned` have their reference digests under DCQCN.

## A timer that does nothing can still change a result

I had meant to cancel every timer that is out of date. But several parts look at their work again whenever their node wakes, so a needless wake moves an event.

- A switch tests for XON at every PFC timer of a port, because a dynamic threshold may have risen. So it keeps all its timers.
- A NIC does so if it has a receive buffer, grants credit, is slow to send, or sprays over its ports. A fault that is still to come may give it a receive buffer. Such a NIC keeps its timers too.
- The last timer of a run can decide when a stalled run ends. So only a timer that a later one has replaced is cancelled.

## What lost

| Try | Result |
|---|---|
| [Comparing timers by their times first](patches/1540-timers-compared-by-time.patch), so that the heap need not branch | 102 million instructions in place of 90 |
| No prefetching in a window with fewer than 24 hosts | 0.92 and 0.95 of the time. But partitions on threads are often that small, and their effect could not be timed. The last row above replaces it |

## What is left

The goal is 180 ns of the whole command for each transmission, which is about 1,600 instructions at this run's pace. It takes 2,700.

| Part | Share of the instructions | What could go |
|---|--:|---|
| The switch's general path, with a timer for each departure | 35% | About two thirds, by a second express path for queues that are beyond their limit |
| Running a host several times for each pause, and its NIC | 26% | Little, since each run is for another window |
| PFC itself, and its timers | 13% | A fifth, by keeping the switch's timers for repeated XOFFs in a list |
| Invariants and progress at 7,000 barriers | 6% | Nothing, as they stay on |
| Finding the due nodes, the records and the rest | 20% | |

These are estimates from one profile. Together they would give about 1.6 times the release. The second express path would serve only a limit on queues, which no real switch has, so I did not build it.
