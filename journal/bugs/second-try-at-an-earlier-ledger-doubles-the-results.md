# A second try at an earlier ledger doubled the results

## How it showed

An outside trial of the operator's tools found it. The ledgers of 9a084fb could not be read at first, so three results were taken in from their files. Once the ledgers were read, there were six.

## Cause

The records that were made from the files stayed beside the ledger's records of the same bundles.

## Fix

Such records are provisional. The ledger's record replaces one, and is deleted if that one was deleted meanwhile.

## Test

`a_ledger_that_is_read_at_a_later_start_doubles_no_result_and_brings_back_no_deleted_one`, on folders that 9a084fb and 95afe40e wrote.

## Cost

The other servers may list both records for a moment, until the one that has read its ledger has caught up.
