# `advise` bought hosts that only spread the reads over more clients

## How it showed

An outside trial of the core found it. With `clients = "all"`, 16 hosts met a limit that the two clients of the scenario cannot meet.

## Cause

Only the hosts that send were counted.

## Fix

`hosts_by_role` also counts the clients of reads and the storage hosts of writes, for purchases and for designs.

## Test

`more_hosts_must_not_spread_a_load_over_more_receivers`.
