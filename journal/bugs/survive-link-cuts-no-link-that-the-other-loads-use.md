# `--survive link` cut no link that the other loads use

## How it showed

An outside trial of verdicts and advice found it. With a slow read inside a leaf and a quick one across the spines, no change was said to be needed. One cut
made the quick read take 67 ms.

## Cause

Cuts were aimed only at the load that had the worst figure without one.

## Fix

They are aimed at every covered load that crosses a link between switches. See [journal 541](../541-cuts-for-every-load.md).

## Test

`every_load_and_every_metric_must_outlast_a_lost_last_packet`, in `crates/cli/tests/cli/advice/survival.rs`.

## Cost

None.
