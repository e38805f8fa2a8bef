# Sampled trims were inflated once their table was thinned

## How it showed

An outside trial of the estimates found it. A condensed run said 16,688 trims, and the same run with all rows 2,122.

## Cause

The fluid model's trims and drops in the windows were counted from the stored rows.

## Fix

Each window counts them while it replays the fluid model.

## Test

`gaps::thinned_tables_do_not_change_the_count_of_trims` in the tests of `fabric-sampled`.

## Cost

Digests of the affected fluid and sampled runs change.
