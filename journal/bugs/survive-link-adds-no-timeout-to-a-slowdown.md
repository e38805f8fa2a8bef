# `--survive link` added no timeout to a slowdown

## How it showed

An outside trial of verdicts and advice found it. An answer passed a slowdown under 100, and 23 of 80 cuts gave about 1,800.

## Cause

The match on metrics had a default arm.

## Fix

It names every metric. See [journal 541](../541-cuts-for-every-load.md).

## Test

`every_load_and_every_metric_must_outlast_a_lost_last_packet`, in `crates/cli/tests/cli/advice/survival.rs`.

## Cost

The bounds for slowdowns, throughputs and fairness are cautious, so a search may ask for a shorter timeout than is needed.
