# The hall to its end

## The questions

1. How long does the exact run of `hall-16k` under `dcqcn` take, and in how much memory? It was [stopped at 40%](1261-every-packet-of-the-hall.md) before. Do the intervals of today's sampled run hold its figures?
2. Does a hall with 2.7 times the traffic get its sampled verdict in 30 minutes?
3. Does `hall-16k --coverage 100% --seeds 3` take 30 minutes on at most 1,000 cores? [Journal 1363](1363-the-hall-on-a-thousand-cores.md) could only work that out from parts.

The first two need 32 cores that do nothing else for longer than half an hour, and the third needs many machines. So they are asked of borrowed ones.

The first two were run once each, with commit d2cb7c9f, on a virtual AMD EPYC of 32 cores and 62 GB.

## The exact run

**It took 41 minutes and 10.6 GB, against a goal of 20 minutes and 6 GB.** The release took 85 minutes and 12 GB, but on a shared machine, so the ratio of two is not a timing in turn.

| | Measured |
|---|--:|
| The simulation; the whole command | 2,445 s; 2,474 s |
| CPU time, of which the kernel's | 69,696 s; 4,845 s |
| Link transmissions | 180.4 billion |
| CPU time for each, with spinning | 386 ns |
| The cores' time: idle; taken by the host | 13%; 1% |
| The digest | `2562b4bfa020` |

The memory is the peak of the whole command, and `report` alone took 22 s and 11.8 GB on that folder. So the peak is probably the report's, and the simulation's own was not recorded.
From a tenth of the run until its last minute, the time left was 0.74 to 1.09 times the truth. Our guess of 75 minutes, from [the run that was stopped](1261-every-packet-of-the-hall.md), was far too long. That run had earlier threads and another machine.

The goal allows 213 ns of a core for each transmission, and the floor is 27 ns. One thread takes about 230 ns on the slices while all cores are busy. So even perfect threads would just miss the goal, and [the packets themselves](1530-around-the-packets.md) must become cheaper.

## The sampled run beside it

The same scheme and seed took 273 s and 6,540 CPU-seconds alone on that machine. `compare` of the two folders took under a second.

| Figure | Packets | Sampled | Its interval | Mark |
|---|--:|--:|---|---|
| Iteration of `dense` | 5.41 s | 5.40 s | 5.27 to 5.55 s | Unsure, and 1.6% from its limit |
| Iteration of `experts` | 1.56 s | 1.70 s | **1.63 to 1.77 s** | Pass, as with packets |
| Bus bandwidth of `finetune` | 275 GB/s | 259 GB/s | 164 to 411 GB/s | Pass, as with packets |
| Read p99 of `loader` | 633 µs | 634 µs | 467 to 861 µs | Pass, as with packets |
| Time paused of `cache` | 19.4% | 19% | 0 to 49% | Unsure, and 3% from its limit |

No mark is contradicted, and 109 of the 112 intervals hold. **The three that miss are the experts' iteration, its p99 and their exposed communication.** A limit of 1.6 s would have failed surely and wrongly.
After [the change to shared QPs](1595-all-to-alls-behind-rings.md), the same run has 1.67 s for the experts, in an interval of 0 to 1.74 s. So the figure is still 7% too long, its interval holds, and the marks are as above.

The bandwidth of `finetune` was 369 GB/s in the release, whose tuner chose trees and whose metric averaged rates.

## The hall with 2.7 times the traffic

`run hall-heavy.toml --engine sampled --seeds 3` **took 1,716 s and 49.7 GB, against a goal of 1,800 s.** It took 48,752 CPU-seconds, so the cores were busy for 89% of the time. It decided 23 of its 28 marks.
Its experts have only twice the traffic of `hall-16k`, and they cost most for each byte. A hall whose loads all grow alike would probably miss the goal.

The verdict names `trimmed` as the only scheme known to meet every requirement. No packet run of this hall checks that.
From a tenth of the run to nine tenths, the time left was 0.65 to 1.52 times the truth, which just misses the factor of 1.5. That was before [the share done counted windows](1521-the-share-done.md).

## Full coverage

[Journal 1581](1581-the-hall-at-full-coverage.md) has the third question.
