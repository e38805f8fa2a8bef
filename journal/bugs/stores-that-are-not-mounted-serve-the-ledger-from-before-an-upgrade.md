# Stores that were not mounted served the ledger from before an upgrade

## How it showed

An outside check of the operator's tools found it. All servers started with an empty `store` beside `etcd/earlier`. They took that ledger in again, denied a later result and listed a deleted one.

## Cause

`etcd/earlier` counted as proof that the cluster had begun, and was read whenever the store had no version.

## Fix

Once `etcd/version` shows that the cluster has gone on, the earlier ledger counts only beside a store that has files or records.

## Test

`servers_that_have_lost_their_stores_do_not_go_back_to_the_ledger_from_before_an_upgrade`.

## Cost

None.
