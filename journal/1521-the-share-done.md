# Windows and pauses in the share done

## The problem

The time left should be right within a factor of 1.5 after a tenth of a run. It was 1.8 times too long on [the sampled hall](1344-where-the-time-goes-now.md), and 6 times on [`kestrel-pinned`](1343-costs-and-the-time-left.md) under the fluid engine.

## The causes

**Windows ran early and counted late.** The share done was that of the pass. But the solos and the first window of each tag take their cores in its first third.
Each window now counts with its expected cost as it advances. Against that, the pass weighs more on many cores, since it gains less from them than separate windows do. The solo of reads counts three times in a large run, [as measured](1340-one-pool-of-cores.md).

**Pauses take time and move nothing.** In `kestrel-pinned` under DCQCN, incasts pause much of the fabric for 30 ms. The model serves every paused link in every step, so 60% of its time moved 15% of the traffic.
Each paused queue now counts as three links of a route in each step. That weight comes from seed 1 of this run. Such work is expected to go on until the reads, writes and background traffic have ended, and otherwise in proportion to the rest.

Counting visits by tag, which journal 1343 proposed, would have blamed the training job, whose QPs wait behind the pauses, and so expected the cost to last. It was not built.

## The traces

Each cell is the estimate over the true time left, at that share of the process's CPU time. The machine had five times more work than cores, so CPU time stands for the clock. Each row is one run, under `dcqcn` unless it says otherwise.

| Run | | 10% | 20% | 30% | 40% | 50% | 60% | 70% | 80% | 90% |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hall-16k`, sampled on 4 threads | Before | 1.48 | 1.73 | 2.18 | 1.59 | 1.30 | 1.60 | 1.81 | 1.67 | 1.74 |
| | After, with a weight of 1 for pauses | 0.84 | 0.81 | 0.95 | 0.95 | 0.88 | 1.06 | 1.18 | 1.08 | 0.99 |
| `hall-512`, sampled on 2 | The first try | 0.43 | 0.35 | 0.41 | 0.39 | 0.46 | 0.52 | 0.59 | 0.89 | 1.64 |
| | After, in a build for tests | 1.32 | 1.27 | 1.37 | 1.45 | 1.44 | 1.42 | 1.12 | 1.33 | 2.05 |
| `hall-512-scattered`, `trimmed`, the same | After | 0.71 | 0.98 | 1.00 | 1.02 | 1.08 | 1.12 | 1.05 | 1.30 | 2.10 |
| `kestrel-pinned`, fluid | Before | 1.44 | 2.05 | 3.25 | 4.75 | 6.62 | 8.21 | 5.20 | 4.27 | 4.06 |
| | With a weight of 1 | 1.19 | 1.47 | 1.84 | 2.14 | 2.46 | 2.56 | 2.49 | 2.70 | 2.93 |
| | After | 1.07 | 1.32 | 1.40 | 1.73 | 1.45 | 1.48 | 1.27 | 1.51 | 1.82 |
| The same on seed 2 | Before | 1.35 | 1.84 | 2.28 | 3.56 | 3.68 | 5.00 | 4.99 | 4.18 | 4.27 |
| | After | 0.95 | 0.98 | 1.10 | 1.09 | 1.21 | 1.30 | 1.41 | 1.93 | 1.95 |
| The same under `hpcc`, on seed 1 | Before | 1.70 | 1.43 | 1.79 | 1.92 | 1.69 | 1.66 | 1.57 | 2.25 | 1.99 |
| | After | 0.79 | 0.97 | 1.17 | 1.22 | 1.19 | 1.40 | 1.56 | 1.79 | 2.20 |
| `hall-41` of the corpus, fluid | Before | 1.02 | 1.25 | 1.28 | 1.32 | 1.35 | 1.27 | 1.23 | 1.42 | 1.72 |
| | After | 0.72 | 1.06 | 1.15 | 1.20 | 1.18 | 1.04 | 1.04 | 1.09 | 1.35 |

The first try counted every solo of reads three times, and took solos out of the budget of the later windows. Both are wrong for a run that can look back.

**The goal is met for `hall-16k`, and for the smaller halls up to 80% of a run. It is still missed at some points of `kestrel-pinned`, by up to 2.2 near its end.**

## What stands in the way

- A run that can look back allows for a second round of windows. If it has none, it ends at a share of about 0.9.
- Kestrel's runs take 15 s, so figures that are half a second old matter at their end. `kestrel-real` takes 4 s, and its traces were too noisy to compare.
- Congestion without pauses is still not foreseen. `mix-4096` and the twelve runs of the hall were not traced again.
