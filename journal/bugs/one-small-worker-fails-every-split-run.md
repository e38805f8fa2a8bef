# One small worker failed every split run

## How it showed

An outside trial of the cluster's queue gave one of three workers 40 MB. It joined every attempt at a split run, which was given up on after seven.

## Cause

A follower's failure was dropped, so its leader reported a lost worker. Any idle worker was sent to the next rendezvous.

## Fix

A follower that lacks memory reports that, which does not count against the run and replaces the leader's report if that came first. For ten minutes its claims then keep it out of the same split of that run.

## Test

`cluster::scheduling::a_worker_that_cannot_hold_its_partition_is_left_out_and_is_not_counted_as_lost`.
