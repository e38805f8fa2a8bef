# `calibrate` fitted the scale-up rate to small sizes

## How it showed

An outside trial with other people's logs found it. A log that ended at 1 MiB gave 541 Gb/s for links of 1,840.

## Cause

Any size whose time changed with the rate counted as determining it.

## Fix

The rate comes from one size of at least 128 MiB in each test, or is listed as undetermined. Likewise a latency needs a small size. [Journal 650](../650-what-a-log-determines.md) has the figures.

## Test

`small_sizes_give_no_rate_and_large_ones_no_latency`.
