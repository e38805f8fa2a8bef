# One kill during a removal stopped the cluster

An outside trial of the operator's tools found it.

## How it showed

Four servers became three, and one of those was killed. The other two answered nothing until it was back.

## Cause

A server took up a list by starting again within its process, and so forgot that it had caught up.

## Fix

It takes the list up while it runs. The leaving server takes its member out of etcd before it ends. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `the_others_go_on_when_a_server_is_killed_at_each_step_of_a_change`.

## Cost

None is known.
