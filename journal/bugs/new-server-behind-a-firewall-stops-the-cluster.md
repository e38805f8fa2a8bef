# A new server behind a firewall stopped the cluster

## How it showed

An outside trial of the operator's tools found it. One server of three was lost, and its successor let no calls in. It joined all the same, which left two working servers of four.

## Cause

The servers chose the new list without calling the new address.

## Fix

Each server that is up calls the new one first. If any cannot, the addition is refused, and the new server says why and goes on asking.

## Test

`a_new_server_that_the_others_cannot_call_is_not_added` in `crates/cli/tests/cli/cluster/resizing/lists.rs`.
