# A restart of the only large worker failed every run that needed it

## How it showed

An outside trial of the cluster's queue restarted the larger of two workers during a sweep. The small one took each run, and all failed with "no worker has more".

## Cause

Only the workers that had a lease at that instant were counted.

## Fix

A server remembers for five minutes how much memory the workers that left had, across a new ledger too. A run that fits only such a worker waits, and its sweep is told why. A server that has itself just started knows of no earlier worker.

## Test

`server::sizes::tests::a_run_waits_for_a_larger_worker_that_has_just_left_but_not_for_ever`.
