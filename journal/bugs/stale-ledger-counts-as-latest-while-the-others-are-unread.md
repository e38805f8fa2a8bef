# A stale ledger counted as the latest while the others were unread

## How it showed

An outside trial of the fixes to deletions and upgrades found it. Two of three servers could not read their ledgers. The third had missed a deletion, and the result came back.

## Cause

An unread ledger was compared as an empty one.

## Fix

While most ledgers are unread, a server leaves its own for a later start, unless it is given `--trust-this-disk`.

## Test

`a_stale_ledger_is_not_taken_for_the_latest_while_most_are_unread`.

## Cost

Earlier sweeps are not listed meanwhile, and that server must be restarted too. `status` says so.
