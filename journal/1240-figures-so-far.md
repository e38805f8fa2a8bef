# Where a run's figures so far come from

## The problem

A first-time user waited 29 minutes for a run that showed only a percentage. The figures so far must come from one source, survive a resume, hold for all three engines, cost at most 1% and change no digest.

## The options

| Option | For | Against |
|---|---|---|
| Read the tables while they are written | No code in the engine | Parquet files have no footer until the end, and a large run keeps only totals |
| Scan each barrier's records in the coordinator, as `stop_at_miss` does | It exists | All threads wait meanwhile. A resumed run would lack the earlier records, and would then call a miss certain because it had not seen a rank's bytes |
| Count the rows that the recorder writes | The checkpoint's log replays them | A large run gives its collectives' totals only every 10 ms, and its operations only at the end |
| **An observer beside the recorder**, with its state in the checkpoint | It runs in parallel with writing, and sees every record | Records wait for a batch to fill, so a batch is now also written after a second |

Only the last was built. `stop_at_miss` and the figures so far share `MissWatch`. The stop rule keeps to the metrics that it had, so no stopped run changes.

## What it costs

These are shares of all samples in `perf`, for the whole command on one thread, in a release build.

| Run | Records read in order of time | Records read as they lie in memory |
|---|--:|--:|
| `kestrel-real`, with a limit on bus bandwidth | 0.72% | 0.37% |
| `moe-slice` | 0.20% | not measured |

The figures of a scheme that has ended are those of its verdict, so its runs are measured twice. That is done only if the verdict is at least 10 s off, and is not in those shares.

## Certain misses

A campaign gives each figure of a drawn run one limit that it only just meets and one that it misses by half. It looks at the watch after every 20 µs, through a save and a restore. On 700 seeds,
with faults and with condensed runs, no bound was better than the run's final figure, and the last counts were those of the summary.

The time paused has no such bound. It is a share of one transfer's time, which may still fall.

## A wrong guess

The first figures, which are all zero, went to the caller as `Running(0)` before the first barrier. A caller that cancels at its first `Running` then lost a run that used to finish. They now go only to the file.

## What is left

- A terminal that waits for a cluster shows only counts, and prints no scheme early.
- etcd holds a worker's figures, so they are limited to 16 KiB for each worker, and come every 3 to 20 s.
