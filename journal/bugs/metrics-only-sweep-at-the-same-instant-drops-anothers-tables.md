# A sweep with `--metrics-only` dropped the tables of one that was submitted at the same instant

## How it showed

An outside trial of the fixes after c35146c9 found it. Two commands submitted the same runs through two servers within milliseconds. Both ended with 0, and no tables were stored.

## Cause

Both submitted one sweep, since its id left the flag out. Of two submissions that had not seen each other, only one counted.

## Fix

They are [two sweeps](metrics-only-sweep-waits-for-anothers-tables.md), so neither can replace the other.

## Test

`the_same_runs_with_and_without_tables_are_sweeps_that_end_and_are_cancelled_apart` in `crates/cli/tests/cli/cluster/storage.rs`. It shows that there are two sweeps, and does not play the race.
