# Steps on many threads

`llama-slice` and `moe-slice` use 32 cores at about a quarter of their speed ([journal 1140](1140-where-whole-commands-spend-their-time.md)). **The changes here gain a few percent, and the goal of 75% on eight threads was not measured again.**

## What a step waits for

One thread ran the tasks of 32, and [timed each](patches/1142-tasks-on-one-thread.patch). A script then dealt them out to 32 cores. These are seconds, for the first 14 ms of `moe-slice` and 25 ms of `llama-slice`.
Each was run twice. The lesser of a task's two times leaves out interrupts and the pauses of the virtual machine.

| | `moe-slice`, one run | The lesser times | `llama-slice`, one run | The lesser times |
|---|--:|--:|--:|--:|
| All work divided by 32 | 1.24 | 1.05 | 1.45 | 1.31 |
| Tasks in the order of their numbers | 3.13 | 1.72 | 2.12 | 1.68 |
| The longest first | 2.93 | 1.52 | 1.91 | 1.54 |
| No steps: each task waits only for its neighbours | 2.63 | 1.46 | 1.71 | 1.41 |

**Much of the imbalance is noise.** [Journal 322](322-threads-that-steal.md) blamed bursts of scale-up transfers for the longest task of `moe-slice`. But that task is mostly another in each run.
A step is about 3 ms of work on all cores, so nearly every step has a core that is interrupted, and all wait for it.

Running without steps would gain 15 to 19% at best. It needs a shared counter for each pair of neighbours, and a leaf has 64, so it was not built.

## The changes

- **A partition without mail or a due event is left out of a step.** Its clocks count as the earliest safe time of its tiers in any partition.
- **Homes follow the work.** Every 64 steps, partitions move from the busiest threads to the least busy, and each thread's are sorted longest first.
- **Runs that begin together divide the cores by their expected transmissions.** Kestrel's HPCC runs then get four or five cores, and its DCQCN runs two.
- **A partition of one switch takes its mail in one copy.**

## On 32 idle cores

The first three were timed with [switches and timers](patches/1142-timers.patch), mostly once each. That build had the new NIC, and the larger entries of the new switch without its short path.
The host was busy during the first runs of `llama-slice`, so the rows compare only runs that followed each other.

| Whole command, seconds | With the changes | Without the first two | Without the third | b31ad3ba |
|---|---|---|---|---|
| `llama-slice` | 18.5, and 15.9 later | 19.2 | | 15.9, 13.2, 13.0 |
| `moe-slice` | 18.2, 18.9 | 19.4 | | 21.8, 16.4, 17.7 |
| `kestrel-real --seeds 5` | 20.6, 19.8 | 19.9 | 22.0 | 22.8, 19.5, 20.5 |

So the division of cores gains 6 to 10%, and the first two at most 6%. Always prefetching, a fixed number of threads, fewer partitions, never cutting Kestrel's racks and no recorder in the background each changed less than two runs differ.

| Where the time went, seconds | `llama-slice` | `moe-slice` | A Kestrel run under HPCC |
|---|--:|--:|--:|
| The whole command | 15.9 | 18.9 | 19.8 |
| The run | 15.2 | 18.6 | 15.4 |
| Its steps | 14.3 | 17.8 | 13.8 |
| The longest task of each step, added up | 11.2 | 14.8 | 5.1, in another run |
| The time between steps, on one thread | 0.5 | 0.7 | |
| Work of all threads | 207 | 268 | 61 |
| The same on 16 threads | 160 | 220 | |

Kestrel's threads work for 89% of their steps. Its last run ended after 16.9 s, and the report took the other 2.9.

## Why the work doubles

Two threads on cores of their own ran `llama-slice` with its racks cut, and took 1.6 times the CPU time of one. Collecting the mail was 12 to 14% of it. The NICs' two loops took half as long again or more, because one core writes each packet and another reads it.

- The single copy and a tighter loop took the mail from 1.55 s to 1.40, with the partitions of 32 threads on four. The rest of that run was 5% slower, so the gain may be larger.
- [Prefetching for writing](patches/1142-prefetching-to-write.patch), at the end of an inbox and when a packet is freed, gained nothing: 7.6 and 7.3 s against 7.0 and 7.3.

## What stands in the way

- **A leaf is one task.** One stage of `llama-slice` has 16 busy leaves, each with 64 mailboxes, and a mailbox costs about 140 ns. `moe-slice` has 32 servers and 4 spines for 32 cores, so stealing has nothing to spread.
- **A step is a window of under 2 µs,** so there is no slack in which one core's delay could be made up.
- **Every packet changes cores at every hop** once racks are cut. Packets by value would spare the box, but not the entry.
