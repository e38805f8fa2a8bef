# A split run failed for its size if one follower was busy for a moment

## How it showed

An outside trial of the fixes to the queue found it. Both workers were idle by then.

## Cause

A follower refused a partition for ten minutes even if it had given it back only because of another run.

## Fix

It refuses only one that did not fit alone.

## Test

`an_idle_worker_refuses_only_a_partition_that_did_not_fit_alone`.
