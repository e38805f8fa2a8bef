# A fetch of a sweep with a deleted run gave a whole verdict

## How it showed

In an outside trial of verdicts, the one failing run of four was deleted. The verdict on a fetched copy then passed the scheme.

## Cause

The fetch made its plans from the records that still existed.

## Fix

It also takes the runs of the sweep's outline. If the outline cannot be read, it goes by the records alone.

## Test

`a_fetch_records_the_runs_that_were_deleted_from_its_sweep`.
