# Other traffic was blamed between loads that share no link

It was found by an outside check of verdicts.

## How it showed

Job `a` had a straggler and job `b` collisions. The causes were the straggler and other traffic.

## Cause

A rerun without the other loads was judged by one load's figure, and the others by the worst of all loads.

## Fix

See [causes load by load](../1911-causes-load-by-load.md).

## Test

The tests in `crates/cli/tests/cli/causes/by_load.rs`, one of which plants two troubles in drawn scenarios.

## Cost

Up to four loads get reruns for one requirement.
