# What is left between Kestrel and its goals

**The three goals on Kestrel are still missed, and none came nearer.** These are the profiles of d2cb7c9f, and what each goal would take.

The machine had five runnable threads for each core, so no wall time and no efficiency of threads could be measured. CPU times are of one run each, and include the report.
The figures for 32 cores are those of [1290](1290-the-new-core-against-its-goals.md). The goal for `advise` starts from 60 s, which is of e9df5c3b, since the release was not timed.

## The roofline

A goal's *budget* is its time on 32 cores, divided by its transmissions. It allows for no waiting.

| Command | Goal | Million transmissions | Budget, ns | One thread, ns | 32 threads, ns |
|---|--:|--:|--:|--:|--:|
| `run kestrel-pinned --profile ideal` | 4.9 s | 1,116 | 141 | 95 under DCQCN, 107 under HPCC | 235 |
| `run kestrel-real.toml --seeds 5` | 7.6 s | 2,514 | 97 | 174 under DCQCN, 156 under HPCC | 208 |
| `advise kestrel-real.toml` | 24 s | About 5,200 | 150 | 230, on 8 threads that mostly had a run each | Not measured |

- **`kestrel-pinned` is held back by its threads.** One thread is within the budget, and 16 for each run would have to be 72% efficient. They are 43%, for [reasons that are known](1323-what-is-left-between-threads-and-their-goals.md).
- **The other two need less work.** With perfect threads, and cores as slow as these busy ones, they would be about 1.8 and 1.6 times as fast as their starting points.

## Where one thread's time goes

| Share of the samples, % | `kestrel-pinned`, DCQCN | HPCC | `kestrel-real`, DCQCN | HPCC | `advise` |
|---|--:|--:|--:|--:|--:|
| The express path | 26 | 37 | 16 | 24 | 13 |
| Routing and sorting | 17 | 15 | 9 | 9 | 6 |
| Prefetching for hosts, and their loop in the engine | 14 | 12 | 15 | 13 | 16 |
| The NIC's own loop | 8 | 7 | 7 | 12 | 5 |

- I expected pauses to slow `kestrel-pinned`, as [1100](1100-a-switch-that-forwards-descriptors.md) did. The general path and PFC take only about 6% of it under DCQCN.
- Under HPCC a fifth of the express path waits for telemetry, which is two or three cache lines at each hop. One line less would save about 2% of the run, by estimate.
- The hosts' prefetching waits for memory. Packets' bodies have a sixth of its samples, which is 3% of a run.
- [Three changes](1541-three-changes-that-gained-nothing.md) in these places were built, and gained nothing. Those that [1302](1302-one-thread-against-its-goal.md) lists come to about 8% here, by its estimates, and were not built. Kestrel logs paths only for the search's cuts.

## The search

`advise` took 34 runs and 1,189 CPU-seconds. Eleven of the runs stopped at a certain miss, and 15 of the others had the answer's split QPs, which make four times as many messages.

| Round | Runs | Share of the transmissions |
|---|--:|--:|
| The scenario as it is | 5 | 20% |
| Eight changes | 8 | 14% |
| Eight new seeds, and the answer's rivals | 17 | 52% |
| The stress tests | 4 | 14% |

| Work that is not simulation | Cost |
|---|--:|
| Recording, writing and reading tables, and measuring them | About 12% of the samples |
| The log for checkpoints | About 2% |
| Bounds and the building of candidates, timed by a search that found all its runs stored | 4.8 CPU-seconds |
| The search's main thread, in the whole search | 1.9 CPU-seconds |

So a search does little that it need not do. Each round needs the results of the one before, and three of the four have eight runs or fewer, whose threads wait as those of `kestrel-pinned` do.
Fewer seeds, or stopping more runs early, would save more. Both change what the answer rests on, so neither is a change only for speed.

## What would reach the goals

Only the prototype's design does, which sends packets by value and keeps a server in one object. It was three to six times as fast as the release on imitations of the hall's loads, and lacks most features.
In today's design a transmission on Kestrel takes about 600 instructions and several misses, and no single change that is known removes more than a twentieth of the time.
