# `--survive link` added NCCL's timeout where a read waits for the NIC's

## How it showed

An outside trial of verdicts and advice found it. An answer passed `last_delivery` under 10 ms, and 20 of 80 cuts made its read end after 67 ms.

## Cause

Only the load with the worst figure got a timeout, and that was a job.

## Fix

Each load gets its own timeout, and the figure of the whole run is the worst of those. See [journal 541](../541-cuts-for-every-load.md).

## Test

`every_load_and_every_metric_must_outlast_a_lost_last_packet`, in `crates/cli/tests/cli/advice/survival.rs`.

## Cost

None.
