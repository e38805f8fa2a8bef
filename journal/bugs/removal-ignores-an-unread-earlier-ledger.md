# A server was removed although its earlier ledger had not been read

## How it showed

A review of the fixes after c35146c9 suspected it. Three servers of 9a084fb were upgraded while their ledgers could not be read. `remove-server` then said that the folder of one could go, with its ledger and its copies of results that no record named yet.

## Cause

The proof before a removal covers the files that records name. An unread ledger's results, owners and sweeps have no records.

## Fix

A server that answers is not removed while any server has an unread ledger. The command says how to mend that or to give the ledger up. A server that is lost can still be removed.

## Test

`a_server_is_not_removed_while_an_earlier_ledger_is_unread` in `crates/cli/tests/cli/cluster/earlier/interrupted.rs`.
