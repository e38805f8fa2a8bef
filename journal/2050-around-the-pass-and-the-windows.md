# Around the pass and the windows

## The problem

In [the crowded hall](2000-where-the-time-goes-on-a-crowded-hall.md), the cores were idle or spun for 10% of the time, and copying, the kernel, the recorder and saved states took 8%.
Those shares grow as the steps of the fluid model get cheaper. Call stacks of `hall-crowded-short` showed that no single part was large, so this is a list of small changes.

Every figure here is from one try, on a machine with up to twice as much work as cores. Wall times meant little there, so a change's gain is the share of its own functions in a profile before and after.
That profile is of a sampled run of `hall-crowded-short` under `dcqcn`, which took about 550 CPU seconds, unless another is named. The digests of that run and of the one under `sprayed` did not change.

## The pass stopped for its records

A pass on three threads stopped for each batch of records, much of which only one thread can write. Its other threads spun for 2 ms and then slept.

| Option | Verdict |
|---|---|
| Write in the background on a further thread, as [a run with a whole machine](270-phases-without-barriers.md) does | Not built. Twelve runs would have more threads than cores, and a pass waits for any thread that loses its core within a task |
| Fill the gaps with windows at the lowest priority | Not built. They would starve on a busy machine, and a process cannot raise its priority again |
| **Lend one of the pass's own cores** | Kept |

While a batch is written, so many of the pool's helpers sleep, and the others steal their tasks. The process has no more busy threads than before. A batch borrows as many cores as keep up with the pass, which is one in a hall.
If that is all of them, the pass waits as it used to. The pool of threads for records also follows the pass's cores now. It had kept the number with which the run began.

That takes 3 to 4% of a pass's CPU time off its own thread. **Its gain in wall time was not resolved.** The first 40 ms of `mix-4096` took 12.2 and 14.2 s on two threads with either build, side by side.
On four threads they took 29.3 and 29.5 s before, and 26.5 and 28.5 s after. Its first 10 ms were slower in all three tries, at 4.6, 4.1 and 4.4 s against 3.8, 3.8 and 4.2. Those builds also differ by the sorts, the packing and the checkpoints below.

## The other changes

| Change | Before | After |
|---|--:|--:|
| A window that begins after time zero [tallies](1040-totals-of-slices-in-place.md) its slices inside domains, and records are sorted by their keys. This is a window's time outside the packet loop | 5.7% | 2.8% |
| A state is packed in pieces of eight domains, through buffers that each thread keeps, and zstd is built for speed. Packing | 3.6% | 2.6% |
| The same, unpacking | 3.4% | 3.0% |
| Runs, windows and analyses share the forwarding tables of a topology. Building them in windows | 1.0% | Once for all |
| The two snapshots by which a window's progress is measured copy no workloads | 1.0% | 0.6% |
| The crossings of a link that fails are in a list for each class of receivers, and not in one hash table. This is the pass's own thread, with six links that fail | 9.4 s | 2.2 s |
| A large pass adds up its hosts' progress less often. This is the first 450 ms of the whole hall before, and the short one after | 0.4% | 0.1% |

Checkpoints are compressed at level 1 in place of 3, and may pause a run for 1% of its time in place of 2%. A crash of a large run can therefore lose up to twice as much, less what the quicker packing gives back.
A cluster's limit on that loss still holds, and Ctrl-C loses nothing.

## What failed

- **Forgetting the crossings of a change that the pass has left behind** would have saved 20 MB for each. But the totals of idle QPs come at the end of the run, and asked for all of them again, which took 3 s on one thread.
  The lists take a sixth as much, so nothing is forgotten. The commit is `sampled: a change of links forgets its crossings once the pass has left it behind`.
- I expected the solo of the reads to be slow for its barriers. It is not: checking invariants takes under 3% of it, and the rest is the packet loop on cold switches.
- I expected a cost of [the watch on memory](1891-one-limit-on-memory.md). Its threads had 0.2% of a run on three threads, which does not grow with the threads. The wrappers that test each allocation for null had 0.1% in all.

## What is left

A thinned window unpacks its restart point once for each try, and unpacking and snapshots are 5% of the short hall. Most of that is QPs that stay idle throughout, which could remain bytes as sleeping ones do.
The caller of a phase and its helpers still spin for 7% of a pass on three threads of a crowded machine.
