# 1530: Around the packets

## The problem

The slices of `hall-16k` took 0.53 of the release's CPU time, and the goal is a third ([1302](1302-one-thread-against-its-goal.md)). About a third of that time is not the path of packets.
It is the time before and after the simulation, the messages and the recorder.

**These changes take about a fifth from the time before and after the simulation, and 3% from a whole slice. The two changes to messages gain nothing that could be measured.** A server is still not one object.

## Method

Both builds had 8 units of code generation, and the earlier one is d2cb7c9f. They ran side by side on one thread, under `perf` with call stacks, three times. The machine had four to six times as many busy threads as cores.
Only in the third round did every pair share one core, so that round is the one to trust. In the first, `quiet` took 19% longer with the changes, all of it in code that they do not touch.
The changes are in different functions, so each is timed by the samples under its own. `trees` was cut to 200 µs, and `checkpoint` and `gradients` were not run.

| Slice | Before and after the simulation, CPU-seconds | With the changes | The whole command, as a share of before |
|---|---|---|---|
| `alltoall`, DCQCN | 2.57, 2.29, 3.20 | 1.71, 1.83, 2.75 | 0.89, 0.95, 0.97 |
| `expert-rings`, sprayed | 2.53, 2.41, 2.42 | 2.07, 2.07, 1.93 | 0.86, 0.91, 0.97 |
| `quiet`, DCQCN | 1.58, 1.46, 1.40 | 1.43, 1.34, 1.33 | 1.19, 1.00, 1.00 |
| `research`, DCQCN | 1.53, 1.51, 1.53 | 1.14, 1.26, 1.36 | 0.99, 0.98, 0.97 |
| `rings`, trimmed | 2.98, 3.34, 3.77 | 1.89, 2.43, 3.13 | 0.87, 0.96, 0.96 |
| `trees`, DCQCN | 2.92, 2.78, 2.55 | 2.23, 2.53, 2.25 | 1.00, 1.04, 0.97 |
| Geometric mean | | | 0.96, 0.97, 0.97 |

## What each change gains

Figures are CPU-seconds in the three rounds.

| Change | Where | Before | After |
|---|---|---|---|
| A scenario keeps the run that it built last. A command built it to warn, to simulate and to judge | `rings` | 0.32, 0.29, 0.32 | 0.07, 0.07, 0.09 |
| A storage server counts its unsent answers for four reads at once | `rings` | 0.22, 0.24, 0.22 | 0.05, 0.08, 0.09 |
| The search for the ports of ACKs reads rows, and makes no named links | `rings` | 0.10, 0.12, 0.17 | 0.02, 0.03, 0.04 |
| The warning of a long run takes no census for the memory | `alltoall` | 0.13, 0.13, 0.12 | 0.06, 0.06, 0.05 |
| The counters and the congestion of ports are added up without maps | `rings` | 0.13, 0.14, 0.20 | 0.08, 0.09, 0.12 |
| The condenser reads its records once less, and the digest prefetches them | `alltoall`, the recorder | 1.06, 0.98, 1.28 | 0.72, 0.78, 1.08 |
| Pairing a message's records prefetches them | `kestrel-real`, DCQCN | 0.30, 0.32, 0.37 | 0.24, 0.24, 0.23 |
| An entry of that map takes 32 bytes, and took 56 | The same | 0.24, 0.24, 0.23 | 0.22, 0.21, 0.24 |
| The checkpoints' log prefetches its records | The same | 0.18, 0.20, 0.29 | 0.13, 0.14, 0.16 |
| A host frees the room of a burst of due messages | `alltoall`, peak megabytes | 696, 694, 707 | 651, 645, 674 |
| Events move into their queues, and need no loop to drop them | `trees` | 0.64, 0.67, 0.69 | 0.66, 0.68, 0.72 |
| A transport refers to its launch, and clear-to-sends are made in place | `trees`, all other work on messages | 5.81, 5.66, 6.14 | 5.74, 6.09, 6.27 |

The rounds on Kestrel are in order of their total time. The last two changes stay because they copy less and are no longer than what they replace. Callgrind counts 8,568 million instructions for a ring on 64 GPUs without them, and 8,560 million with them.
A run's threads now also free its partitions. That was 0.07 s on one thread, and was not timed on several.

**The kept run was taken out again.** A scenario held one built run for as long as it lived, so a sweep would have held one for each of its points, without a bound. That is too much for a quarter of a second. Commit 62a744d0 has the code, and the totals on this page include it.

## What lost, and wrong guesses

- [Tighter loops over Parquet's columns](patches/1530-tighter-loops-over-columns.patch). The report on `llama-slice` took 3.6 to 4.4 s of user time without them, and 4.0 with them. Reading had 341 and 346 samples. The loops were a sixth of it, and the rest is the library, copying and the counts of references to words.
- **That stalls on forwarded stores were worth removing.** Copies of a launch had 1% of the samples of `trees`, and the loop that drops events 0.6%. Without them the samples are on the next loads, which miss the cache.
- **That `llama-slice` waits 4 to 6 s for its end.** That is CPU time: 5.7 s of 110, and nearly all of it is spread over the threads already. On 32 idle cores the command took 0.7 s longer than its run ([1142](1142-steps-on-many-threads.md)).

## What is left between us and the roofline

These are shares of the third round, with the changes. Each includes its page faults.

| Slice | Before and after | The recorder | Messages | Packets, with posting to NICs |
|---|--:|--:|--:|--:|
| `alltoall` | 12% | 5% | 16% | 67% |
| `expert-rings` | 11% | 2% | 14% | 72% |
| `quiet` | 8% | 0% | 1% | 91% |
| `research` | 16% | 2% | 15% | 67% |
| `rings` | 16% | 1% | 2% | 80% |
| `trees` | 11% | 5% | 33% | 51% |

**If everything but the packets cost nothing, the slices would still take about 0.36 of the release's time.** That is 0.53, times 0.97, times the last column's geometric mean of 0.70. So the goal needs cheaper packets as well as all of the following.

- **Messages** take about 4,800 instructions for each slice inside a domain ([1300](1300-a-link-that-runs-in-turns.md)), and the prototype takes 1,300. A quarter of their samples on `trees` are on some fifteen loads that miss the cache: the thread group, the sender's connection and its oldest message, and the two maps of connections.
  Prefetching those was tried in [1141](1141-the-path-of-a-slice.md) and 1302. What would help is a smaller state and fewer steps, which means one object for a server, with a second implementation of NCCL's steps. It was not built. At the prototype's cost it would gain about a tenth in the mean of these six.
- **The end of a run** is 0.4 to 0.6 s in the nodes, 0.2 s in the recorder and about 0.5 s in the report, much of it for the fabric's 200,000 ports. No function has over 0.2 s.
  - A stopped run of at most 2^22 messages lists all its unsent ones, and then replaces most with their count. `quiet` does that for 640,000 answers, so it gains nothing from counting reads together. The nodes would have to know why the run has ended.
  - Each rank walks its whole program to count its later operations, which takes 0.15 s on `rings`. Ranks that share a program could share that.
- **The start** is on one thread: 0.1 s for the topology, 0.1 s for the search of paths, up to 0.2 s for three censuses, and up to 0.15 s for drawing the loads both to check and to run them. With the serial part of the end, that is about a second, which eight threads cannot shorten. Their efficiency was not measured.
- **Page faults** took 0.4 to 1.6 s of system time. On `rings` most are for QPs, packets, inboxes and ports. On `alltoall` a seventh are for thread groups, each of which has room for a connection in both directions and uses one.

## How it was checked

`scripts/same-results` found the same summaries and tables as d2cb7c9f in 269 hostile scenarios, of which 240 also ran on threads or in processes, and 21 were killed and resumed. The last 92 had all the changes.
The 18 pairs above had equal digests. The reports on `llama-slice` were the same byte for byte, and those on `rings` but for the wall time.
