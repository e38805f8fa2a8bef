# A replaced server could not join a cluster that had grown before its upgrade

## How it showed

An outside trial of the fixes to the list of servers found it. Under c35146c9, two new servers took the place of two of the first three. After the upgrade, the third was started with an empty folder. It waited for ever for the two that had gone.

## Cause

A server believes a caller's list only if endorsements lead to each of its authorities. Those that c35146c9 added had none, and never got one.

## Fix

Each server signs the authorities of its list for which its own file could not vouch. The signatures are appended to the list, which keeps its version and so needs no vote. [Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and what is left.

## Test

`a_replaced_server_joins_servers_that_were_added_without_endorsements` in `crates/cli/tests/cli/cluster/resizing/old_lists.rs`.
