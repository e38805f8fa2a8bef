# One arena, and leaner windows

## The problem

The twelve runs of the crowded hall peaked at 56 GB. They grew from 38 to 55 GB between the fourth and the eighteenth minute, and still had 52 GB after three of them had ended.
We sampled the heap of `hall-crowded-short` with jemalloc's profiler.

| Held by | MB, at the start of this work |
|---|--:|
| A pass's fluid model | 1,500 |
| Its recorder's connections and transfers | 250 |
| Each restart point that a window still needs | 80 |
| A window while it has packets: its nodes | About 1,000 |
| The state in which it began, which only the test of a cycle needs again | 150 to 300 |
| Its records, as the capacity of one list | 200 to 600 |

## Windows

A window now writes its records into its temporary folder as they come. It moves its first state into the nodes, and keeps that as bytes. Those two lines of the table have left the heap's profile.

## The allocator

Each of eight arenas kept what it had freed, for its own threads alone. Each window is a new thread in some arena, so every arena grew to its own peak.
Pieces of 8 MB or more were given back at once, even if they were small ones that had merged, and the kernel had to clear them again.

The first 25 ms of the short hall under `dcqcn`, on four threads. Each is one try, and two ran at a time.

| Arenas | Large pieces | Peak | User | System |
|--:|---|--:|--:|--:|
| 8 | Given back | 5.55 GB | 224 s | 23 s |
| 8 | Kept | 12.88 GB | 208 s | 19 s |
| 1 | Given back | 4.75 GB | 215 s | 21 s |
| **1** | **Kept** | **4.65 GB** | 231 s | 19 s |

With one arena, threads waited for its locks in 0.2% of the samples on seven threads. So its small sizes are divided among eight groups of threads.
With that, the first 15 ms under three schemes on five threads took **4.75 GB in place of 6.63**, and 463 CPU seconds in place of 456. The allocator's functions had 1.0% of `kestrel-real` on twelve threads, against 0.9%.
**It has not been timed on 32 free cores.** `_RJEM_MALLOC_CONF=narenas:8` brings the arenas back for such a trial, but only the first then keeps its pages.

We had not tuned to `hall-512-scattered`. Its first 60 ms under `hpcc` and `trimmed` ran on three threads, three builds side by side. The later two have frame pointers. It gained memory and no time.

| | CPU seconds of three tries | Peak, MB |
|---|---|---|
| Before this work | 114, 121, 126 | 595 to 645 |
| After it, with eight arenas | 118, 126, 138 | 485 to 515 |
| After it, with one | 112, 124, 125 | 413 to 419 |

Commands other than `run` may be idle for long, so they still give large pieces back at once.

## What failed, and what was not built

- A run's tables are read only after its fluid model has ended, so I let its estimate count the larger of the two. That took a run of `hall-16k` from 7.6 to 6.7 GB, but `llama-70b` fell to 0.7 of what had been measured, and its test failed.
  The commit is `engine: an estimate counts its tables and its fluid model as one after the other`.
- **No limit on the windows under way.** Up to twenty run at once on 32 cores, and each takes about 1 GB. Fewer would each need several threads, which costs time, and time is what the job is judged by.
  A machine with less memory already runs fewer.

Two whole runs of the short hall on six threads now peak at 8.0 GB, against 11.4. That includes the smaller QPs of the fluid model. Their heap peaks at about 6.3 GB.
