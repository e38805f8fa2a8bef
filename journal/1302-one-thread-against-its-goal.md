# 1302: One thread against its goal

The eight slices of `hall-16k` under four schemes took 0.53 of the CPU time of the release ([1290](1290-the-new-core-against-its-goals.md)), and the goal is a third. **It is still missed.**

## Against 82750f48

**The changes of [1300](1300-a-link-that-runs-in-turns.md) and [1301](1301-less-memory-for-idle-priorities.md) show no gain in the mean CPU time, and take 22% less memory.**
Both release builds ran all 32 cases side by side on a borrowed machine, in turn. The later build also had named switches and slow hosts. The digests were the same in every run, as were those of three other packet runs and three fluid runs.

| Run, in order | 82750f48 | After | 82750f48 | After | 82750f48 | After |
|---|--:|--:|--:|--:|--:|--:|
| CPU-seconds, geometric mean | 66.0 | 62.9 | 55.6 | 27.6 | 26.7 | 30.7 |
| `trees`, over the mean of all 32 | 2.5 | 2.4 | 2.1 | 2.0 | 2.3 | 2.0 |
| Peak memory in MB, geometric mean | 837 | 643 | 840 | 654 | 845 | 656 |
| Seconds for which the cores waited for their host | 89 | 81 | 4 | 0 | 0 | 0 |

That machine's speed changed by 2.5 times meanwhile, so the ratio of the medians, 0.55, means nothing. In its three calm runs the later build was the slower one.
To see whether that was real, both builds then shared one core, three times for each of four shortened loads. The later one had 12 units of code generation.

| Load | CPU time, as a share of that of 82750f48 |
|---|---|
| `kestrel-real`, DCQCN | 1.00, 1.05, 1.00 |
| `gradients`, HPCC | 0.98, 0.99, 1.00 |
| `quiet`, sprayed | 0.98, 0.98, 1.00 |
| `expert-rings`, DCQCN | 0.97, 0.95, 0.99 |

So packets cost what they did. Only `trees` gains clearly: 2 to 9% of its user time, in three pairs that ran side by side, of which the last build gained most. No gain of the fluid pass could be measured.

## Where the time went at 82750f48

These are CPU-seconds of whole commands on one thread, by `perf`, one run each. The first two columns include their page faults.

| Slice | Before the simulation | After it | Page faults in it | Switches, sorting and the path log | NICs, with their prefetching | Messages | The recorder | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `alltoall`, DCQCN | 1.0 | 1.7 | 1.9 | 5.7 | 5.3 | 3.8 | 0.9 | 21.4 |
| `checkpoint`, sprayed | 0.7 | 2.5 | 1.6 | 21.5 | 9.0 | 0.0 | 0.0 | 37.9 |
| `expert-rings`, sprayed | 1.1 | 2.0 | 1.4 | 5.1 | 6.1 | 2.7 | 0.2 | 19.6 |
| `gradients`, HPCC | 0.7 | 1.7 | 1.2 | 11.3 | 10.1 | 0.5 | 0.4 | 26.6 |
| `quiet`, DCQCN | 0.5 | 1.4 | 0.7 | 9.8 | 5.4 | 0.0 | 0.0 | 18.8 |
| `research`, HPCC | 0.7 | 1.7 | 1.3 | 11.2 | 4.7 | 1.8 | 0.2 | 22.3 |
| `rings`, trimmed | 1.3 | 2.3 | 2.3 | 5.4 | 8.4 | 0.3 | 0.1 | 21.6 |
| `trees`, DCQCN | 0.7 | 2.8 | 2.5 | 12.3 | 12.4 | 20.4 | 2.5 | 57.0 |

So packets are about two thirds of the mean, and a third of the time cannot be reached through messages. No line of source has more than 4% of any of the four profiles that were read by line.
On `quiet` a hop takes about 450 instructions: 215 to forward, 80 to route, 70 to sort and 90 to log its path. The listing has few that could go.

## Prefetching has no more to give

[A patch](patches/1302-prefetching-by-variables.patch) reads each distance from a variable. Every setting ran eight shortened slices, 32 at a time on 32 idle cores, three times.
Figures are geometric means of the user time over the median of all settings.

| Setting | Three rounds |
|---|---|
| As it is | 0.97, 0.97, 0.97 |
| The same again | 0.98, 0.96, 0.97 |
| A GPU's tables: none | 1.00, 1.02, 1.02 |
| Twice as many bytes of them | 1.00, 1.00, 0.96 |
| Four times as many | 0.98, 1.00, 0.97 |
| The messages of a turn's ACKs | 1.00, 0.97, 0.97 |
| A switch prefetches for its first packets too | 0.97, 1.00, 1.00 |
| That, and 10 packets ahead in place of 6 | 1.00, 0.97, 0.98 |
| The peer's inbox itself, 12 ahead | 0.99, 1.00, 0.99 |
| All of those, 12 and 20 ahead | 0.99, 0.96, 1.00 |
| No queue or PG | 0.99, 0.98, 0.95 |
| 5 entries beyond an inbox's end in place of 2 | 0.99, 0.95, 1.00 |
| Spare packets into the first level | 1.00, 0.98, 0.99 |
| 2 hosts between the steps of a host's prefetching | 0.99, 1.01, 0.99 |
| 4 hosts | 1.03, 1.00, 0.98 |
| 8 hosts | 1.03, 1.06, 1.01 |

None gains beyond the noise, so all were left as they were.

## What is left

None of these was built. The gains are estimates from the profiles, for the mean of all slices.

| Change | Gain |
|---|--:|
| Packets without bodies, in entries of 32 bytes | 3 to 5% |
| Inboxes in chunks that are reused while they are in the cache | 3% |
| No log of paths before the first fault, [which changes some figures](1050-a-cheaper-log-of-paths.md) | 4% |
| Slices at the prototype's 1,300 instructions | 6% |
| Telemetry in 16 bytes for each hop | 1% |
| Totals in place for slices on the network | 1% |
| Half of the time before and after the simulation | 5% |

All of them together would not reach a third.

## How it was checked

`scripts/same-results` found the same summaries and tables as 82750f48 in 87 hostile scenarios, of which 77 ran on threads or in processes and 10 were resumed. That build had the turns, the queues of plain data and the lazy tables.
With all changes, 456 other hostile scenarios with servers had the same digests on one thread and on three.
