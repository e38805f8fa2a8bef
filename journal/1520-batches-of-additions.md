# Batches of additions, and why bundles stay as they are

## The problem

The fluid pass is most of the main job. One sampled run of `hall-16k` under `dcqcn` took 1,800 CPU-seconds on four threads, and `perf` divided them so:

| Part | Share |
|---|--:|
| The fluid model, with its calls of the scheme | 52.7% |
| Workloads, in the pass and in windows | 11.0% |
| Switches and NICs | 11.0% |
| Spinning, which a busy machine makes longer | 6.5% |
| The kernel, of which 2.2 points cleared pages | 3.6% |
| Allocating and copying | 3.4% |
| Compressing checkpoints and restart points | 2.7% |
| The recorder | 2.5% |
| Serialising, measuring and sorting | 3.6% |
| The rest | 3.0% |

So the 17% that [journal 1344](1344-where-the-time-goes-now.md) calls "the rest" is six things, of which none has 4%.

By source line, `mix-4096` under `ecmp` has no line above 2%, and the hall's slices have few. Three kinds of place stood out.

| Place | Share in `hall-alltoall` | Change |
|---|--:|---|
| Atomic additions to the loads of links, and to the counts of queues | 10% | A thread gathers them, joins those for one number, and makes them at the end of its phase, with prefetches |
| The joined unit of a piece that arrives or ends | 3% | Pieces are delivered together after the NICs have settled, and an ending names its unit, so both are prefetched |
| Cold lines of a host, a NIC and a link | 3% | A NIC takes its host's next event from its domain. Two flags moved, and what decides a pause lies in one line and is prefetched |

## What it gains

The cells are CPU-seconds before and after, with set-up. Both builds ran at once on one core of a machine with five times more work than cores. The three changes were not timed apart.
The hash of all records is equal in every row, and in three more runs on two and three threads.

| Run, under `dcqcn` unless it says otherwise | Each pair | Gain |
|---|---|--:|
| `kestrel-pinned`, 15 ms | 5.0, 4.5; 6.9, 6.2; 5.5, 5.0; 7.4, 6.5 | 1.10 to 1.13 |
| `hall-checkpoint`, 20 ms | 12.3, 11.3; 10.5, 9.8; 10.1, 9.2; 7.8, 7.3 | 1.07 to 1.10 |
| `hall-alltoall`, 45 ms | 12.1, 11.4; 13.0, 12.5; 10.0, 9.4 | 1.04 to 1.06 |
| `mix-4096` under `ecmp`, 30 ms | 22.8, 22.0; 19.6, 19.1 | 1.03 |
| `hall-16k`, 4 ms | 11.2, 11.0; 9.4, 9.1 | 1.02 to 1.03 |
| `hall-rings` under `sprayed`, 4 ms | 3.3, 3.2; 3.8, 3.6 | 1.03 |
| `hall-alltoall` under `hpcc`, 20 ms | 2.9, 2.9; 4.1, 4.0 | 1.02 |
| `hall-gradients`, 8 ms | 4.7, 4.7; 4.5, 4.5 | 1.0 |

We expected a tenth on the hall, and got less than half of that. Threads that share a link should gain more, which a busy machine cannot show. **The goal of twice the speed is still missed for `mix-4096`.**

[A fifth stage of prefetching](patches/1520-prefetch-of-later-batches.patch), for the later batches of a QP's backlog, aimed at lines with 4 to 7% of the samples. It changed the six runs by −2% to +3%, so it was not taken.

## Smaller bundles

[Journal 1342](1342-the-cache-misses-of-the-pass.md) left one thing to try: dividing a bundle into two or four after its first CNP, with a congested job among the cases. `hall-41` of the corpus has one.

| After the first CNP | The experts' last message, ms | The pass, CPU-seconds |
|---|--:|--:|
| Three packet runs | 323 to 327 | |
| Each QP alone, as now | 331 | 33.1 |
| Four bundles | 316 | 33.2 |
| Two bundles | 299 | 27.4 |

Two bundles are 7% too fast, nearly as lasting ones were. Four gain nothing here. They also made a job of 64 ranks with 4 QPs take 23.6 ms, where single QPs give 19.8 and two bundles 19.7.
So the 3.3 times on `mix-4096` would cost accuracy where congestion decides the figure. **It was not taken,** and the whole corpus was not run.

## Judging

`report` on that one run takes 25 to 32 CPU-seconds and 3.6 GB. A fifth of the time traces the paths of QPs, and a sixth clears new pages. `compare` of the result with itself takes 0.2 s.

Runs are judged side by side within a third of the memory, which is five of these in 62 GB. So twelve take three rounds, and that explains the idle cores. Half of the memory would make it two rounds and save perhaps 5 s of 671, with less room for a wrong estimate.
Analysing each run as it ends, in the memory that it has reserved, would be better, and a cluster's workers do so already. Neither was built.

## What stands in the way

A QP of an all-to-all is visited twice in each step, and the NICs of one step touch far more than a cache holds. Settling one step and sending the next in one visit would halve those misses.
But a delivery of the first step can make a message due in the second, so that would change the figures.
