# A deletion took the inputs of results in an unread ledger

## How it showed

An outside trial of the fixes to deletions and upgrades found it. A new sweep was deleted while the ledgers of 9a084fb were unread. Earlier results had the same input, and could not be fetched afterwards.

## Cause

Only the ledger said which results need that file.

## Fix

A server with an unread ledger removes only bundles.

## Test

`a_deletion_leaves_the_inputs_that_an_unread_ledger_may_name`.

## Cost

Other deleted files stay until the ledger is read or removed.
