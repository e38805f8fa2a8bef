# Threads in lock step, on stripes of the fabric

## The problem

On `kestrel-split`, `llama-slice` and `moe-slice`, 32 cores were only 3 to 4 times as fast as one. [033](033-threads-in-step.md), [034](034-balancing-threads.md) and
[040](040-threads-again.md) had tuned the threads on the pinned benchmark alone, whose traffic is even.

My first guess was that a window holds too little work to share. It was wrong. I timed every node's window on one thread of a busy machine, before the NICs became faster:

| | Share of the work in hosts | A usual window of all hosts | Hosts that run in it |
|---|--:|--:|--:|
| `kestrel-split` | 77% | 4.5 ms | 1,550 |
| `llama-slice`, first 96 ms | 75% | 2.9 ms | 1,000 |
| `moe-slice`, first 47 ms | 81% | 2.7 ms | 247 |

So there was plenty to share. Four things kept it from the cores:

- A partition held whole racks, and a pipeline stage is on a few leaves.
- `useful_threads` counted ports, whatever their rate, and so gave `moe-slice` about a third of the cores.
- The tuner tried one thread whenever a run made under 20 million transmissions a second. Real scenarios are often that slow.
- Threads waited for most of the time even when their shares were even, as the next table shows.

## First try: other partitions, under null messages

*Stripes* deal each tier's nodes out to all threads. I tried them with the Chandy-Misra clocks as they were, and with the tuner off
([the patch](patches/172-stripes-under-null-messages.patch)). The figures are millions of transmissions for each second between barriers, in the first 9 s of three runs on 32 idle cores.
Runs that get further meet other traffic, so small differences mean nothing.

| | Partitions | Threads | Speed | Share of their time that threads work |
|---|---|--:|---|--:|
| `kestrel-split` | Racks | 32 | 25, 38, 40 | 28 to 38% |
| | Single hosts | 32 | 21, 24, 26 | 27 to 31% |
| | Single hosts, dealt again by events every 0.3 s | 32 | 20, 21, 23 | 30 to 33% |
| `llama-slice` | | 1 | 4.7, 5.2, 6.0 | |
| | Single hosts | 16 | 17, 17, 21 | 26 to 27% |
| | Single hosts | 32 | 24, 26, 28 | 23 to 25% |
| | Whole servers | 32 | 33, 29, 34 | 28 to 30% |
| | Single hosts, dealt again by events | 32 | 13, 12, 14 | 13 to 14% |
| `moe-slice` | | 1 | 3.3, 3.0, 3.6 | |
| | Racks | 32 | 18, 14, 20 | 16 to 19% |
| | Single hosts | 32 | 18, 15, 17 | 18 to 19% |

Stripes alone were not enough. Dealing hosts by their recent events halved the speed, probably because it puts all the idle hosts on a few threads, and those are the next to be busy.

I suspected two causes of the waiting, and did not measure them apart. A ring had 16 slots for each link, a 400G link sends 20 packets in a window, and a sender with a full ring waited until its
receiver had finished a window. And nothing makes free-running LPs of one tier run at the same time: they can settle into taking turns.

## Second try: lock step

All threads run their hosts and spines, meet, run their leaves and core switches, and meet again. The tiers still leapfrog, so windows stay two lookaheads long.
A short link or a scale-up domain inside a partition gets several windows within one step. Arrivals go through growable mailboxes, of which there are two sets, so no lock is contended.
Each meeting also agrees on the next event, so idle time is skipped within an epoch. This deleted the ring with its `unsafe` code, the polling of clocks, and the slices for LPs with long cables.

On 8 threads of a busy machine, threads now worked for 75% of the time on `llama-slice`, and 57% on `moe-slice`.

These are the whole commands on 32 idle cores, in seconds, with stripes and the two fixes to the number of threads. The NICs, the workload and the report had become faster meanwhile, so
this is **not the gain of lock step alone**, which was not timed by itself on idle cores. The host took 123, 32 and 3 core-seconds from the three rounds.

| | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `kestrel-real --seeds 5` | 36.6 | 27.9 | 27.6 |
| `kestrel-split` | 10.4 | 3.5 | 3.3 |
| `llama-slice` | 26.8 | 17.0 | 15.4 |
| `moe-slice` | 32.4 | 28.5 | 23.0 |
| `kestrel-pinned --profile ideal` | 12.0 | 12.7 | 8.5 |

The first round shows the cost: when one core is taken away, all threads stop at the next meeting.

## What is left

On one thread I timed each node's window, and added the times up by the stripe that the node would have among 32. These are seconds for the first 22 ms, on a busy machine.

| | Tier | Mean thread | Busiest thread of each step | Busiest node of each step |
|---|---|--:|--:|--:|
| `llama-slice` | Hosts | 1.05 | 1.48 | 0.20 |
| | Spines | 0.06 | 0.15 | 0.15 |
| | Leaves | 0.71 | 1.51 | 1.22 |
| `moe-slice` | Hosts | 1.03 | 1.91 | 0.54 |
| | Spines | 0.18 | 1.90 | 1.90 |
| | Leaves | 0.58 | 1.09 | 0.79 |

With hosts and spines in one step, fixed stripes can be 59% efficient on `llama-slice` and 43% on `moe-slice`. Work stealing that cost nothing could reach about 78% and 66%, and
[034](034-balancing-threads.md) found that it costs much. The rest is single switches: `moe-slice` has only four spines, and a switch cannot be divided, because its ports share a buffer.

Not tried yet:

- Threads with a heavy spine could get no hosts. By this table that gains up to a quarter on `moe-slice`, but its 32 servers would then be cut, which doubles the steps.
- A thread could begin its next step with the nodes whose neighbours have finished theirs.
