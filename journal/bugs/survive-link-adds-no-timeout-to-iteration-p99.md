# `--survive link` added no timeout to `iteration_p99`

## How it showed

An outside trial of verdicts and advice found it. A figure of 1.47 ms was said to include a timeout of 4.29 s.

## Cause

The match on metrics had a default arm.

## Fix

It names every metric. See [journal 541](../541-cuts-for-every-load.md).

## Test

`every_load_and_every_metric_must_outlast_a_lost_last_packet`, in `crates/cli/tests/cli/advice/survival.rs`.

## Cost

None.
