# An upgrade served a result that had been deleted while two servers were away

## How it showed

A tester of [the fix for a ledger that had gone back](bug-upgrade-on-a-restored-ledger-denies-saved-results-for-good.md) found it, and that fix had caused it. Commit 95afe40e, on a team's etcd, deleted a run while two of three servers were down.
The cluster was upgraded before they had cleared the file away, and the run was `finished` again.

## Cause

A result that most stores have was taken never to have been deleted, since a deletion takes a quorum. With a team's etcd, that build deleted with one server.

## Fix

With a team's etcd, one store that lacks the file makes its result disputed. If the ledger is the earlier build's own, so does one that is new or silent, and a server waits 5 s for the silent ones.

## Test

`results_of_a_build_without_records_are_taken_in_although_its_ledger_has_gone_back` in `crates/cli/tests/cli/cluster/stores.rs` now also has a result that only one store lacks, and fails without the fix. The bug's script exits with 0.

## Cost

With a team's etcd, a sound result that the ledger has forgotten is disputed unless every store has it. A first start that finds such files takes 5 s longer if a server is down.
