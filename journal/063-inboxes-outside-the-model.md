# Taking the inboxes out of the model

## The problem

An outside review found two things in the model that only the engine needs.

- **The inboxes.** A port put each frame that it sent straight into the inbox of its destination, so the model had to hold the engine's
  table of inboxes. [038](038-fewer-instructions.md) had put them there on purpose, to save one pass over every frame.
- **A thread-local pool for deserialising packets.** [030](030-a-process-for-each-node.md) had added it because glibc's `malloc` was a sixth of
  the profile of a run in processes. It was also the model's only state that was not in a node.

Every transmission goes through the first of these, so moving it must not slow the pinned benchmark.

## The options

| Option | Result |
|---|---|
| Ports call a trait object | Not built. It is an indirect call for every frame, which cannot be inlined |
| The model is generic over where frames go | Not built. It would compile to today's code, but every function that takes a `Context` would need a type parameter, and the model's machine code would be generated in each crate that runs a node |
| **Nodes append to a plain `Vec`, and the scheduler moves that to the inboxes after each node** | Chosen |
| The same, but moved only once there are 64 arrivals | Saves 4 instructions a transmission, and no time that we could measure |
| The same again, with the growth of an inbox moved out of line | Saves 3 more instructions. It was not timed |

The last two are in "engine: the scheduler owns the inboxes, and nodes only append to a list" (`740ea57`), and were removed in
"engine: each node's output goes to the inboxes at once, since larger batches gained nothing" (`5dc6f59`).

## Figures

All are for release builds of a small program that calls the engine under jemalloc, and writes the tables but no report. The new builds also
lack the deserialisation pool. The digests were the same in every run.

Instructions were counted with cachegrind, on 8.8 million transmissions through the pinned benchmark's fabric, including start-up.

| Instructions for a transmission | Before | After each node | Batches of 64 | And growth out of line |
|---|--:|--:|--:|--:|
| `dcqcn`, one partition | 1,068 | 1,095 | 1,090 | 1,087 |
| `hpcc`, one partition | 1,134 | 1,163 | 1,159 | 1,156 |
| `dcqcn`, four processes | 1,558 | 1,638 | | |
| `hpcc`, four processes | 2,027 | 2,127 | | |

The machine was shared, with load averages of 30 to 300 on 32 cores, and the same run took from 6 to 12 s of CPU time. So the builds
were run **at the same time on the same core**, where they take turns and meet the same interference. The ratios then agree to about 2%.

| CPU time on one thread, as a ratio to before | After each node | Batches of 64 |
|---|--:|--:|
| An eighth of the pinned benchmark, `dcqcn`, six times | 0.94 to 0.97 | 0.94 to 0.97 |
| An eighth of the pinned benchmark, `hpcc`, six times | 0.95 to 0.98 | 0.95 to 0.98 |
| The whole of it, `dcqcn`, once | 0.94 | |
| The whole of it, `hpcc`, once | 0.98 | |

Runs on several threads or processes were also started together, but not on the same cores, so they are much noisier.

| After each node, as a ratio to before | CPU time | Wall time |
|---|--:|--:|
| The pinned benchmark, `dcqcn`, four threads, nine times | 0.93 to 1.11, median 1.01 | 0.97 to 1.51, median 1.01 |
| 34 million transmissions, `hpcc`, four processes, three times | 1.00 to 1.04 | 1.00 to 1.04 |
| 128 hosts, `hpcc`, a process for each node on six cores, three times | 1.00 to 1.09 | 0.98 to 1.02 |

## What we chose, and what it costs

The model's `Outbox` is now a few plain lists, and `Inboxes` is private to the engine's scheduler. That costs 2.5% more instructions, and
on one thread it takes 2 to 6% less time. On four threads we could not tell the builds apart.
On 32 idle cores, the pinned benchmark took 8.78 s both before and after the whole restructuring, as medians of seven runs in turn (8.24 to 9.64 s, and 8.39 to 9.29 s).

**I had guessed wrong.** I expected time to follow instructions, as it had in 038. A likely reason why it does not is that the writes to
the inboxes, which often miss the cache, now come together in one short loop, where their misses can overlap. The machine has no hardware
counters, so that is not confirmed. Builds that share a core also share its cache, which makes misses count for more than they would alone.

The deserialisation pool was deleted and not moved. The engine could keep it only if the model showed it the layout of a packet, and the
allocator has been jemalloc [since the pool was added](035-allocator-and-builds.md). The subject of that commit (`f249977`) says that
the pool gains nothing, which is too strong. It saved 50 to 70 instructions a transmission in a run on four processes, or about 3.5%.
Runs in processes now take perhaps 2% more CPU time, which is within the noise of these figures. Runs on threads never used the pool.
