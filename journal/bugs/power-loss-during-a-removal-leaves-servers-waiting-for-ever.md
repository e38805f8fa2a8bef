# A loss of power during a removal left the servers waiting for ever

An outside trial of the operator's tools found it.

## How it showed

Only the leaving server had stored its removal. It exited at every start, and the other three waited for it.

## Cause

A server stored a list before it shared it, and ended as soon as its stored list lacked it.

## Fix

A list is chosen only once most servers have fsynced their votes for it. The leaving server stores its removal and ends, and the command returns, only after most of the others have stored the list. See [journal 500](../500-one-list-of-servers.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `a_change_of_servers_outlasts_a_loss_of_all_power_at_each_step`.

## Cost

A removed server keeps running for as long as most of the others are away.
