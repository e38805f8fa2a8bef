# What the tuner mistook, and other waste around the steps

## The problem

The exact run of the hall [kept 19 of 32 cores busy](1261-every-packet-of-the-hall.md). Its slices do not show why, so `bench/scenarios/hall-short.toml` cuts every phase of the hall to about a thirtieth.
With [timers](patches/1320-timers.patch) and [the new mail](1320-mail-in-one-batch.md), that ran for 110 s on 32 idle cores. In most stretches of six seconds it used 22 to 30 threads in the mean, and was repartitioned five to ten times.

## The causes

- **A long task looked like a busy machine.** The caller slept after 300 µs of waiting, and the tuner took the caller's CPU time for the share of a core that every thread got. With tasks of 4 ms it concluded that the run had 22 cores.
- **Chance decided trials.** A trial compares transmissions a second over 50 ms. The cost of a transmission changes by a factor of two between phases, so fewer threads often won, and more then often lost.
- **One stall began a trial.** The recorder's threads and the machine's host take a core for a few milliseconds now and then.
- **Barriers came every 15 ms,** which is four steps of the hall's rings. Each took 0.5 ms and cut a window short.

## The changes

| Change | What it did by itself |
|---|---|
| A task reports the time in which its thread had no core, and only that counts as starvation. The caller spins for 2 ms unless there is such time. A trial of more threads succeeds if they are kept busy | The short hall used 28 to 32 threads in place of 22 to 30 |
| Fewer threads are tried only after 20 times the cost of a change, or 0.4 s, of inefficiency | It kept 32 threads throughout 18 s, and was repartitioned 3 or 4 times in place of about 25 |
| Four busy threads count as efficient, however many wait | Not timed alone. Before it, `llama-slice` took 10.7 s with the tuner and 10.0 without |
| Barriers are 0.2 s apart once the partitions are that old | Not timed alone. They took 3.5% of the short hall, besides the short windows |
| Up to 16 partitions for each thread, and 256 of hosts | With 16 and 128, the longest tasks fell from 56% of the steps' time to 44%. The steps' own time was within the noise |
| Hosts are prefetched unless a core has at most 48 nodes. It was 200 | See below |

The first form of the second change had no limit of 0.4 s. On a machine with five times as many busy threads as cores, a change itself is slow, and one run of two then took 29 CPU-seconds against 13. With the limit, 28 threads took 7.9 and 7.5 CPU-seconds there, and those of 82750f48 took 14.1 and 10.1.

## Prefetching

I tried to raise the number of nodes that count as cached, for the sake of the incast below, and found that it should be far lower. A GPU with many QPs is much larger than a host of Kestrel, for which 200 was chosen. These are CPU-seconds under `dcqcn`.

| Load | Threads | Nodes for each | No prefetching | Prefetching |
|---|--:|--:|--:|--:|
| `moe-slice`, 4 ms | 4 | 81 | 10.3, 9.8 | 8.5, 8.1 |
| `hall-512`, 2 ms | 4 | Under 200 | 8.4, 7.9 | 7.3, 6.5 |
| `hall-256`, 6 ms | 4 | Under 200 | 5.1, 5.3 | 4.5, 4.7 |
| `rails` | 1 | Under 200 | 2.00 | 1.80 |
| `experts` | 1 | Under 200 | 0.84 | 0.87 |
| `incast` under `pfc-only`, with reads of 32 MiB | 1 | 258 | 1.76 | 1.89 |

## Heavy pauses on one thread

**The incast is still no faster.** Its profile is flat: 12% in scheduling and prefetching hosts, 11% at barriers, 6% in the heap of PFC timers, and nothing else above 5%. The incast meter now adds up its senders only for a reading, which spares about 2% of the instructions.

Each XOFF leaves a timer to refresh it and one to let it expire, and nearly all of those are out of date when they fire. Keeping one for each port looked like the largest gain, but **it would change results.**
After any PFC timer a switch tests again whether the port may resume, since a dynamic threshold can have risen, and a NIC that sprays tests its ports. So timers that are out of date do act. Dropping them is a change to the model, and was not made.
