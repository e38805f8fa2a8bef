# `bus_bandwidth` passed a job that stalled for seconds

## How it showed

One of ten iterations waited 4.3 s for a timeout. The verdict passed the job at 43 GB/s, where its export for nccl-tests had 0.27.

## Cause

The metric was the mean of the iterations' bandwidths, so a stall of any length cost at most one iteration's share.

## Fix

It is the bandwidth of the mean time. The same mean had been written out in six more places, which follow: the table, the report's plot, the certain miss, the choice of iterations that explain a miss,
a stall in an estimate, and the wait that `--survive link` adds.

No other metric averages rates. `throughput` and `victim_share` divide all bytes by all busy time. `fairness` is a mean of indexes and says nothing of time, and `fairness_min` has its worst case.

## Test

`stalled_jobs` in the command covers packets, a condensed run, both estimating engines, the export and `stop_at_miss`.

## Cost

The figure falls wherever iterations differ. Packet runs are measured again when they are read, but a sampled run stores its estimates, and must be run again.
