# Servers that upgraded together stopped each other's ledger readers

## How it showed

An outside trial of the operator's tools found it. Three servers of 578639dc were started with the new program within 0.3 s. Two could not read their ledgers, the cluster went on from the third and oldest, and a sweep was lost.

## Cause

Each server started its old etcd member on the real peer address. One that had already removed its peers told them so, and they ended. The server took that for a lost ledger, and never tried again.

## Fix

A copy of the member is started on Unix sockets. A ledger that cannot be read is tried again at every start, and `status` warns of it. See [journal 511](../511-reading-a-copy-of-the-ledger.md).

## Test

`an_earlier_ledger_is_read_without_etcds_ports_and_is_left_as_it_was` and `an_upgrade_that_is_killed_at_each_step_in_turn_ends_whole`.

## Cost

An upgrade needs room for a copy of `etcd/data`.
