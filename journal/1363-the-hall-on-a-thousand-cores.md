# The hall on a thousand cores

## The goal

`hall-16k --coverage 100% --seeds 3` is to take 30 minutes on at most 1,000 cores, at 70% of their summed speed. That is 1.26 million core-seconds of work. **It has not been run.** This works out from measured parts what stands in its way.

| Part | Figure | From |
|---|--:|---|
| Transmissions of the twelve runs | 3,294 billion | `describe` |
| The same in spans | 4,480 billion | The factor of 1.36 of `hall-512-scattered` |
| At 230 ns each, on one thread | 1.03 million core-s | [The slices of the hall](1290-the-new-core-against-its-goals.md) |
| At 560 ns each, on many threads | 2.5 million core-s | The exact run of 100,000 core-s, at 8e71031c |
| The fluid model, twice | Under 55,000 core-s | [Twelve sampled runs](1260-where-the-time-of-the-main-job-goes.md) took 27,000 |
| A span at the peak, under HPCC | About 850 core-s | 64 million transmissions a millisecond, twice that with ACKs, at 230 ns |
| One pass | 430 to 1,700 s | The same twelve runs, on shares of 32 cores |
| The states that a leader sends | Up to 20 GB, or 160 s at 1 Gb/s | 270 spans, and states of up to 76 MB |
| Memory | 10.7 GB for the pass and six spans | The run's first 12 ms, in spans of 2 ms |

The 196 spans of `hall-512-scattered` took 2,180 core-seconds with their fluid model and their checks, which is 181 ns a transmission. Its exact runs took 1,600 at 8e71031c.

## What stands in the way

1. **The work only just fits,** and only if spans run on one or two threads each at the slices' speed. That is 18 minutes of 1,000 cores at full speed, and 26 at 70%.
   [Catching up](1360-spans-that-supply-the-tables.md#what-it-costs) is a quarter of it, and is the first thing to save.
2. **The leader's pass is still serial.** The last spans begin only when it ends, and the dense job's gradients are among them. So a leader needs 8 cores, and a pass of over 1,000 s misses the goal whatever the workers do.
   Workers of one core cannot lead this hall. The pass no longer feeds the recorder, but joining the spans takes that time instead.
3. **Heavy spans are a tail on small workers.** With `hall-512` on 496 machines of one core, spans took 11 s on average, but the longest took 54 to 100 s. The last ended 60 to 96 s after the pass.
   Splitting them would cut just those that [need their length](1361-the-shortest-span.md), so the remedy is workers of several cores.
4. **A run that diverges** begins again on one worker, and takes hours. `hall-16k` has a timeout of 4 ms, which should not cause that. But one of 32 runs of `hall-512` diverged, under DCQCN with seed 6, and we have not found out why.

The leader's link is no limit. The size of a span's output was not measured on this hall. The run folder of `hall-512-scattered` has 51 MB.

## What changed for the cluster

| Change | Why |
|---|---|
| A span gets enough threads to end within 40% of the time that its run should take, even while the pass goes on | A window got one thread until the pass had ended. A span of 850 core-seconds would then be the run's tail |
| A span that began with too few threads gets the helper's next free cores | Cheap spans leave cores free one at a time |
| The leader holds states up to a quarter of its free memory | 1 GiB is 14 states of this hall, and a run's share of the cluster is 83 cores |
| A leader that has lacked memory cuts six spans, and frees its fluid model until they have ended | The pass beside a span did not fit a worker that had held the old windows. Holding fewer states was not enough |
| Spans add up the slices inside a domain where they end, as a packet run does | They are most of the hall's 3 billion messages |

None of these was timed alone.
