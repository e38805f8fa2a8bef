# A ledger that was read late deleted a run whose double had been deleted

## How it showed

An outside trial of the fixes to deletions and upgrades found it. Runs that were both submitted and saved were listed three times while the ledgers were unread. The user deleted the doubles, and reading the ledgers then deleted about half of the runs themselves.

## Cause

The fix for doubled results passed the deletion of a bundle on to the run's key, although that key held the run's other bundle. No release had this.

## Fix

A key that has a record of this version is never deleted by the merge. That record takes the ledger's place.

## Test

`a_run_whose_doubles_were_deleted_stays_when_its_ledger_is_read`.

## Cost

None.
