# Runs without a row for each slice

## The problem

`llama-70b` wrote over 4 GB, and `hall-16k` has 2 billion slices. A slice takes 18 to 26 bytes of Parquet (`llama-slice`, `kestrel-split`), and several times that in the log of the checkpoints.
The report then read those rows about 45 times. We wanted a folder under 1 GB, with the same digest and the same metrics.

## What the metrics need of slices

| Metric | Needs | Kept as |
|---|---|---|
| Collective time, bus bandwidth, last delivery | The first and last times of each collective | `collectives` |
| Share of time paused | Which connections each collective used, and on which side of each change of routes | `transfers` |
| The start of an iteration with stragglers | When each rank ended the one before | `transfers`, also inside scale-up domains |
| Percentiles of slowdown | Every value | `slowdowns` |

Iteration times of jobs already came from `operations`.

## Options

| Option | Why it was not chosen |
|---|---|
| Nodes add up their own slices | The digest is a hash of all messages in order of time, so it would change |
| Coarse rows in `messages` itself | A program that reads that table would take a 100 ms transfer for a message |
| A transfer for each connection and collective, always | We estimated 10 million rows for `hall-16k`, and 400 million for `deepseek-v3` |
| A sketch of slowdowns, always | It is inexact where that is needless. `moe-slice` has few enough distinct values to stay exact |
| Measuring the paused share during the run | It needs the tracer and the pause histories in the engine, which is a second copy of `measure` |

These were weighed on paper, and only the chosen design was built. The recorder condenses, in 32 shards by sender. An engine without single slices gives `SlicesEnded`, which joins the same totals.

A table that reaches its budget becomes coarser by doubling, so it grows with the logarithm of the run. The decision falls at whole milliseconds of simulated time.
Batches end wherever a checkpoint is taken, and nothing may depend on them.

The log of a checkpoint now holds only what has rows. So the digest's state must be saved, which BLAKE3's hasher does not allow. The recorder keeps the upper levels of BLAKE3's tree itself, and so also hashes in parallel.

The size is 8 million slices. We estimate that the tables and the log of that many come to about 0.9 GB. `kestrel-split` (3.1 million messages) and `llama-slice` (4.0 million) keep their rows.

## Results

`moe-slice` has 13.6 million slices and leaves 25 MB, of which 22 MB are exact slowdowns. The whole command peaks at 351 MB on one thread.

Digests, totals, metrics and promises were equal with and without rows in 60 random scenarios with faults, on both profiles, with budgets of 64 rows. Only those with collectives are condensed.
The same holds for a mixed scenario with a job, stragglers and a failed link, and for its variants with a crash, with drops and with trims.

## What went wrong

- Rows came to the Parquet writer in pieces, and its pages ended where the pieces did. Files then differed between placements, with equal rows. Batches of cells now ignore the pieces.
- An episode of pauses was blamed on a job, because all 22 MB of a long transfer counted against 4 MB of reads. A transfer now counts by its overlap with the episode.
- A bound from transfers knows bytes but no steps. For a small broadcast it proved "line rate" where the rows proved "latency". Training now takes its bound from its plan.
  For a job that took about 2 s on `moe-slice`, so jobs use their transfers, and their bound leaves out the scale-up domains.
- A slice that failed and was cleared afterwards had a `cleared_ns` only if both records fell in one batch. It now never has one.

## What is still unbounded

`operations` takes 9.5 bytes a row, and `llama-100k` has 210 million rows, so its folder will be about 2 GB and its log several times that.
Other encodings do not save it: zstd gave 7.6 bytes, and 7.1 with split byte streams. The recorder would have to find the critical path and each rank's exposure as it goes.
Pauses keep every row too, because the paused share is exact only with all of them.
