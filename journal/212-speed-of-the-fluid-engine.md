# The speed of the fluid engine

## The target, which is missed

`llama-70b` should take 10 s on 32 cores, and one run of `hall-16k` about 1,500 CPU-seconds. These are whole commands on 32 idle cores, before the last change in this entry:

| Run | Threads | Wall time | CPU time |
|---|--:|--:|--:|
| `llama-70b` | 8 | 25 s | 167 s |
| `llama-70b` | 32 | Stopped at 30 s | 500 s by then |
| `hall-16k`, DCQCN | 32 | Stopped at 130 s | 1,440 s by then |
| `hall-16k`, HPCC | 32 | Stopped at 140 s | 3,030 s by then |

The iteration of `llama-70b` was 3.05 s, against 3.039 s with packets. `hall-16k` has not run to its end. On one thread of a very busy machine, its first 25 to 75 ms took 7 to 10 CPU-seconds for each TB
under NSCC and DCQCN, and about twice that under HPCC. The whole run moves 260 TB.

## Where the time goes

One thread is bound by memory. A QP takes 1 KiB and a host 896 bytes besides its workload, and every step touches all that are active. A message on the network costs about 2 µs, of which the workload has about 15%.
The profile is flat, and nearly every peak is a first touch of some line. A message needs some 40 lines, so with ten misses at once the roofline is near 0.4 µs.

| Change | Gain by itself |
|---|---|
| Coarse units in the workload, totals for slices, and QPs that sleep | Trees on 256 GPUs went from 21 s to 6 s, and all-to-alls from 3.4 s to 0.9 s |
| One QP in a step ([211](211-turns-at-a-nic.md)) | 2.6 times fewer visits on rings |
| Prefetching in four stages | The two passes over QPs fell from 64% of the time to 50% |
| Small batches leave a queue whole | Not measured alone. Splitting them had taken 19% of `hall-16k` |
| Steps of 10 µs in place of 4 or 5 | About half the time on six loads. The mean error of 32 cases was 4.6% in place of 4.8%, but collectives that wait for latency were 5 to 6% slow |
| Posts in batches, and sending soon after the workload | None: 7.6 s against 7.8 s under DCQCN, and 10.1 s against 9.1 s under HPCC, for 20 ms of `llama-70b` |
| Those, with one needless load and one copy of a struct removed | 5.4 s against 6.9 s, and 8.4 s against 9.1 s |

These are single runs on a busy machine.

## Threads

We guessed that barriers would cost little. But 2.7 s of the 3 s of `llama-70b` are computation, in which a few incasts keep nearly every step alive with little work. The first version also started its threads anew for each 500 µs.

A run now keeps its threads, uses only as many as its steps have work for, and gives some up when they stall for lack of cores. The table above had 12 events or NICs for each thread and step, and 8 threads beat 32.
So that number is now 96, which has not been timed on idle cores.

## What to try next

1. Fewer messages: one for each chunk of a long ring, in place of one for each slice.
2. The light steps. An incast's paused NICs are looked at in every step, and their records are merged and written between calls, on one thread.
3. Threads that take domains from each other, since each step waits for the busiest thread.
4. A smaller QP, whose scheme's state is as large as that scheme needs.
