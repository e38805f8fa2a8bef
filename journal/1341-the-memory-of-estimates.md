# The memory of fluid and sampled runs

## The problem

A sampled run of `hall-16k` reserved 8.4 GB, so only eight of twelve began in 62 GB. On three threads it really peaked at 8.2 GB under `hpcc` and at 9.1 GB under `trimmed`.

## Idle QPs sleep

Under `trimmed` the pass opens 590,859 QPs, of which a few thousand are active at a time. Over half belong to reads and background traffic. Each takes 1,088 bytes, and its queues keep their buffers.

Such a QP is now serialised when its NIC runs out of slots, and is woken by its next message. The code that checkpoints use does both, so no field can be forgotten. A window used to convert every QP for its hand-over and then drop the unused ones, and now wakes only those that it needs.
The first 1.5 s of `hall-quiet` took 400 MB in place of 666, in the same time. The hash of all records was equal there and on six other runs.

The QPs of collectives do not sleep, since spreads know them by slot. They are now most of the model's memory.

A thinned window kept a copy of the model beside the one that ran. It now unpacks its restart point again, which takes 0.4 to 1.6 s.

## The estimate

The census counted a QP for each clear-to-send's connection, which the fluid model does not open, and a relay's QP once for each rank that uses it. It had 1,534,062 for `trimmed`, and its new count of QPs with data is 590,958.
The old count stays, because it decides whether a run can look back, and so decides figures.

| `hall-16k` under `dcqcn` | Estimate before | Now | Measured |
|---|--:|--:|--:|
| The run without windows | 5.9 GB | 4.1 GB | 3.4 GB, without up to 1 GB of restart points |
| One window | 2.5 GB | 1.7 GB | 0.6 to 1.1 GB early in the run |
| The solo of the reads | 2.5 GB | 1.7 GB | 0.8 GB, and 3.3 GB under `trimmed` if nothing is given back |

Windows no longer belong to their run's reservation. A run sets half of one aside, and the windows of all runs share that and whatever is left. A run needs its peak only at its end, so further windows may begin while the process really has less than three quarters of its limit.
Estimates can also be too low: a fluid run of `mix-4096` under `trim` peaked at 3.2 GB with the extent hook below, against 1.6 GB, and we did not find why. So no further window begins while the process has over 92%.

## Huge pages

After eight minutes, 12 of the process's 40 GB were on huge pages. jemalloc gives back any small page that has been free for ten seconds, and the kernel splits a huge page for that. [Journal 035](035-allocator-and-builds.md) had measured only runs of seconds.
Two copies of the hall's first 40 ms ran side by side on a busy machine. They took 67.6 s with that giving back, and 53.2 s without.

| Option | Result |
|---|---|
| Never give memory back | One window peaked at 2.6 GB, of which about 1 GB was in use, because its growing lists left their old places behind |
| [An extent hook](patches/1341-extent-hooks.patch) that gives back only whole huge pages | 99% of the hall stayed on huge pages. **But the run hung after 715 s.** With custom hooks, jemalloc 5.3 may set up a thread's cache while it holds the lock on its extents, and then waits for itself. The peaks of small runs also grew by 37% to 43% |
| **Keep freed memory for 15 minutes, and give it back when memory is short** | Kept, for `run`. Allocations of 8 MB or more are still given back at once, and so is everything before the report. [The hall](1344-where-the-time-goes-now.md) then had 63% on huge pages after seven minutes |

Memory is short when the process has 88% of its limit, or the machine has less than 12% left. A run then behaves as before.
