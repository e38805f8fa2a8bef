# What is left between the threads and their goals

**Every goal of the threads is still missed.** [Journal 1261](1261-every-packet-of-the-hall.md) put a factor of 3.5 down to sharing among threads. Timers show that most of it is not waiting, but work that is slower when all cores are busy.

## Before and after

The example `simulate` of 7db3ea71 ran in turn with that of 82750f48, three times each, on 32 idle cores. It writes no report. Both were compiled in 16 pieces for each crate, and the digests were equal.
The machine became faster through the three rounds, and the new build always ran second, which favours it a little. It also has the other changes between the two commits.

| Load, under `dcqcn` | Threads | Before, seconds | After | Times as fast, by the medians |
|---|--:|---|---|--:|
| `llama-slice` | 32 | 12.9, 10.8, 10.6 | 10.1, 9.3, 8.6 | 1.15 |
| `moe-slice` | 32 | 15.2, 13.5, 13.2 | 13.2, 12.1, 11.3 | 1.11 |
| `hall-short`, its first 2 ms | 32 | 14.6, 10.9, 10.3 | 9.6, 8.8, 8.7 | 1.24 |
| `hall-rings` | 8 | 4.8, 3.5, 3.0 | 3.4, 3.2, 3.1 | 1.09 |
| `hall-gradients` | 8 | 4.4, 3.3, 2.9 | 3.4, 3.0, 3.0 | 1.08 |
| `hall-alltoall` | 8 | 5.7, 4.7, 4.1 | 4.5, 4.3, 4.0 | 1.10 |
| `hall-quiet` | 8 | 6.9, 6.7, 6.9 | 5.4, 5.4, 4.8 | 1.27 |

The four slices ran side by side, and only the gain of `hall-quiet` exceeds their noise. One thread took 11.3, 15.7 and 15.6 s over `hall-rings`, `hall-alltoall` and `hall-quiet`, once, at 82750f48 and on another machine of the kind.
So **eight threads are 43%, 46% and 36% efficient,** against a goal of 75%. Kestrel's commands were not timed in turn.

## Where the time goes

These are single runs with [timers](patches/1320-timers.patch) on 32 idle cores, after [the new mail](1320-mail-in-one-batch.md). A step can be no shorter than its longest task, or than its work divided by 32. The sum of those is the *bound*.

| Seconds | `llama-slice`, on 32 threads throughout | `moe-slice` | `hall-short`: 5 s of its middle |
|---|--:|--:|--:|
| The run | 10.0 | 15.1 | 5.0 |
| Work divided by 32 | 4.6 | 7.2 | 2.9 |
| The mail's part of that | 1.4 | 1.6 | 0.4 |
| The longest tasks | 6.4 | 10.2 | 3.2 |
| The bound | 6.9 | 10.4 | 3.8 |
| The steps | 8.7 | 12.9 | 4.5 |
| Between the steps, on one thread | 0.9 | 1.4 | 0.1 |

- **Perfect sharing would gain 1.7 to 2.2 times here, and a perfect pool 1.3 to 1.5.** The longest task of `llama-slice` is a server or a leaf, and takes 58 µs. Such a task cannot be cut without shorter windows.
- **Busy cores are slower, even without mail.** `kestrel-real --seeds 5` keeps 30 cores busy with whole racks, and spins for 8% of that. It takes 200 ns for each transmission, where one thread alone takes 100. `hall-rings` takes 116 ns alone, and 216 [beside 31 other runs](1290-the-new-core-against-its-goals.md), with its report.
- **So the hall's goal needs less work.** Twenty minutes on 32 cores are 216 ns for each transmission, with no waiting. Under `dcqcn`, the hall's rings take 205 ns of work on 32 threads, its all-to-alls 320, and the middle of `hall-short` 400. The whole hall also has 3.2 billion messages.
- **A core that the host takes away stops all the others.** When the host withheld about four of the 32 cores, the same runs took three times as long, before and after these changes. No design with a lookahead of a microsecond can hide a pause of milliseconds.

The exact `hall-16k` was not run again, so its time and its 6.8 GB stand as unmeasured.

## What could still be gained

| Idea | At most | Why it was not built |
|---|---|---|
| Cutting only the racks that are too heavy | 1.7 times at the start of the hall, by estimate | Nothing on the dense rings alone, whose 13 racks are equal |
| No steps: each task waits only for its neighbours | [15 to 19%](1142-steps-on-many-threads.md) | A counter for each pair moves more cache lines than the whole step's statuses do |
| Less serial work between steps | 9% of `llama-slice`, and 3% of the hall | Prefetching gained nothing, and the cause was not found |
| Entries of fewer than 32 bytes | Part of the mail's 8% to 14% | A switch needs all that they hold |
| Loading and ending on several threads | 1.5 s of a slice, and nothing of the hall | Loading is 0.9 s in a dozen functions. That alone keeps a slice on eight threads below 75% |

## On four threads

The example `simulate` ran in turn with that of 82750f48, three times each, on four cores of a busy machine. The digests were equal. These are the medians and ranges of CPU-seconds, and only `moe-slice` differs by more than its noise for the better.

| Load | Before | After |
|---|--:|--:|
| `moe-slice`, 4 ms | 9.7 (9.6 to 9.8) | 8.8 (8.2 to 9.1) |
| `llama-slice`, 3 ms | 14.8 (14.8 to 15.0) | 15.8 (13.9 to 16.3) |
| `hall-rings`, 150 µs | 8.3 (7.3 to 9.2) | 9.1 (7.1 to 9.3) |
| `hall-alltoall`, 700 µs | 9.7 (9.7 to 9.7) | 10.4 (10.1 to 10.5) |
| `hall-quiet`, 15 ms | 5.6 (5.3 to 6.3) | 5.5 (5.4 to 8.2) |

The new build was compiled in eight pieces for each crate and the old in one. Still, sorting the mail is work that few threads do not win back, and `hall-alltoall` takes 7% more CPU time there, in the same wall time.
