# An upgrade dropped the ledger's last write

## How it showed

An outside trial of the operator's tools found it. A result was saved on 95afe40e, and the servers were stopped at once. After the upgrade its owner was `unknown`.

## Cause

`--force-new-cluster` drops the entries that the log does not call committed, and a log learns that only with a later write.

## Fix

The copy's whole log is marked as committed, and the ledgers are compared by Raft's rule. See [journal 511](../511-reading-a-copy-of-the-ledger.md).

## Test

`the_last_write_of_an_earlier_ledger_is_read_although_no_log_calls_it_committed`.

## Cost

The program reads etcd's log format again, though only in an upgrade.
