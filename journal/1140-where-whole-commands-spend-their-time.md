# Where whole commands spend their time

The slices of `hall-16k` had become a third faster, and three whole commands had not ([journal 1060](1060-the-packet-engine-against-its-goals.md)).
Kestrel also cost 246 ns for each transmission on 32 cores, and far less on one. These profiles of b31ad3ba say why.

## Method

`perf` sampled each command by timer, and its symbols were sorted into parts by their names. The machine was a virtual AMD EPYC (Zen 4). The runs on one thread had cores to themselves.
The others shared 26 cores with about as many compilers, so their shares of waiting are too high, and their wall times mean nothing. On an idle machine Kestrel waited for 12% of its CPU time, and left 10% of the cores idle.

## Shares of CPU time

| Part, % | Kestrel, 1 thread | Kestrel, 26 | `llama-slice`, 1 | `llama-slice`, 26 | `moe-slice`, 26 |
|---|--:|--:|--:|--:|--:|
| NICs and schemes, with their prefetching | 46.3 | 36.1 | 39.7 | 23.2 | 19.9 |
| Switches | 32.3 | 26.1 | 31.7 | 18.2 | 15.7 |
| Sorting inboxes, and windows | 6.6 | 6.4 | 6.1 | 4.2 | 3.2 |
| Messages and scale-up transfers | 2.4 | 2.0 | 4.5 | 2.6 | 9.9 |
| Steps and mail between partitions | 0 | 3.0 | 0 | 9.1 | 7.2 |
| Threads that spin or yield | 0.2 | 12.9 | 0.3 | 28.1 | 37.1 |
| Invariants at barriers | 1.2 | 1.0 | 0.9 | 0.7 | 0.4 |
| The recorder | 1.5 | 2.0 | 2.7 | 2.4 | 0.6 |
| Parquet | 1.7 | 1.6 | 2.9 | 2.1 | 0.5 |
| Page faults, allocation and copying | 4.3 | 4.4 | 6.5 | 4.6 | 2.5 |
| Checks, explanations and the report | 0.6 | 0.5 | 0.7 | 0.4 | 0.0 |
| Loading | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| The rest, and the kernel | 2.9 | 3.8 | 3.9 | 4.3 | 3.0 |
| **All, ns for each transmission** | **142** | **231** | **109** | **263** | **555** |

Reading Parquet counts under Parquet and page faults. With that, the report of `llama-slice` takes 4.7 s on one thread, of 100.

## What follows

- **These commands have little of what the slices lost,** which is the likely reason that they gained nothing. That was the counting of unsent slices, the records of slices inside domains, and the log of paths. Kestrel has no domain, no `until` and no fault. On one thread 85% of it is the path of packets.
- **The same packets cost more on many cores.** Kestrel's NICs, switches and sorting take 121 ns on one thread and 158 on 26, and those of `llama-slice` 84 and 120. The cores share caches and memory, and nodes and packets move between them.
- **`llama-slice` and `moe-slice` mostly wait.** One thread takes 100 s over `llama-slice`, and 32 took 13.4 s, which is 23% efficient. [Journal 1142](1142-steps-on-many-threads.md) shows what they wait for.
- **Kestrel's runs are unequal.** A run under HPCC took 50.6 s on one thread, and one under DCQCN 18.7 s, but each got three or four cores.

## The start and the end of a slice

A slice also has costs that do not shrink with the packet loop. These are CPU-seconds on one thread, read from the timeline of a profile.

| Cost | Before | Change | After |
|---|--:|---|---|
| The search of paths between leaves, for each of four or more builds of the scenario | 0.1 each | A scenario keeps the first, for each scheme (`PathCache`) | 0.1 in all |
| The worst frame for each port's headroom | 0.2 to 0.3 | Only the smallest frame of each number of cells is tried | Under 0.05 |
| Counting the messages of operations that had not begun, on `rings` | 0.8 | Like operations are counted together | Not timed alone |
| Listing the operations that were not ready, on `gradients` | About 3.5, and 0.7 GB of the peak | Jobs of over 2^18 operations list only those that were ready. The limit was 2^22 | The peak fell from 1.5 to 0.8 GB, with a new switch too |
| The report on `alltoall`, which read its short tables from disk again for each question | 4.6 | The unsent messages no longer count as rows | 2.6, in the dev profile |

The same miscount of rows made the command judge stopped runs one at a time.

## What is left

- Clearing pages takes 2 to 9% of a slice. A gigabyte of new memory cost this virtual machine 1 to 2 s.
- Each storage server shuffles all 5,000 reads to count its unsent answers, which takes 0.2 s.
- The report on a slice takes 2.5 to 3.3 s on one thread, and no part of it is over a quarter of that.
- **The exact `hall-16k` was not run, so its 12 GB stand.** By the sizes of its structures, the recorder alone keeps about 1 KB for each of 2.3 million QPs: the check of order, an open transfer, and the last use of each port. The NICs keep about as much.
- **Twelve runs of `hall-16k` are still judged side by side, after the last has ended.** Measuring each as it ends would hide that time. It was not built: on one machine it is about 2% of the command, and the runs themselves need more memory than the report.
