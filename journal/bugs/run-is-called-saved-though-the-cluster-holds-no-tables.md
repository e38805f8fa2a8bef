# A run was called saved although the cluster held no tables

## How it showed

An outside trial of the operator's tools found it. `run --cluster` reused the result of a `--metrics-only` sweep, made the tables locally, and called them saved.

## Cause

Any result answered any sweep.

## Fix

A sweep that needs the tables has the run simulated again. See [journal 512](../512-results-without-tables.md).

## Test

`a_result_without_tables_is_served_until_a_sweep_that_needs_them_has_replaced_it`.

## Cost

Such a run is committed twice, and its bundle changes.
