# A `--metrics-only` sweep dropped the tables of an earlier sweep

## How it showed

An outside trial of the operator's tools found it. A plain sweep was queued, and another user asked for it with `--metrics-only`. No tables were stored.

## Cause

The second submission replaced the first one's jobs, and a run took its options from one sweep alone.

## Fix

Each planned run says whether it needs tables, and the job of a sweep that does goes first. See [journal 512](../512-results-without-tables.md).

## Test

`a_run_keeps_its_tables_if_any_sweep_that_waits_for_it_needs_them`.

## Cost

A sweep's parts have one more field.
