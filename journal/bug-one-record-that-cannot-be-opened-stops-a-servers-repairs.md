# One record that could not be opened stopped a server's repairs

## How it showed

A tester of [the fix for the scrub](bug-scrub-hides-a-record-that-it-cannot-open.md), which caused it, took the permissions from the old record of a run that had been simulated again. That server no longer copied a lost file, and still said that it lacked none.

## Cause

The ledger does not list such a record, so each comparison read it, failed, and never came to the files.

## Fix

A server that is serving passes over its own records of results that cannot be opened, and its scrub logs them. One that is catching up still must read them, since its ledger may have gone back.

## Test

`an_old_record_that_cannot_be_opened_does_not_stop_a_servers_repairs`, in `crates/cli/tests/cli/cluster/stores.rs`, failed without the fix.

## Cost

Until such a record is mended or removed, its server cannot catch up after a restart. Nor can another, if no other store has that record.
