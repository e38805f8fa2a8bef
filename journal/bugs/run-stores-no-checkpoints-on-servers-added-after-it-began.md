# A run stored no checkpoints on servers that were added after it began

## How it showed

An outside trial of the cluster's queue replaced two of three servers during a run. Its checkpoints then went to one server. Commit c35146c9 did not show this.

## Cause

A run's process kept the list of servers in its task.

## Fix

The worker passes each new list on to its processes. Checkpoints and a sampled run's offers both follow it, and an idle process with an older list is not reused.

## Test

`worker::checkpoints::tests::checkpoints_go_to_the_servers_that_the_cluster_has_now`.
