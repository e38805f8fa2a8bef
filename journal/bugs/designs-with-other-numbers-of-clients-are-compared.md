# Designs whose reads had other numbers of clients were compared

## How it showed

An outside trial of the core found it. The design with eight clients passed, and the one with two failed.

## Cause

Only the hosts that send were counted.

## Fix

`hosts_by_role` also counts the clients of reads and the storage hosts of writes, for purchases and for designs.

## Test

`more_hosts_must_not_spread_a_load_over_more_receivers`.
