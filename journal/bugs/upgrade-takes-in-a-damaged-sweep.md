# An upgrade took in a sweep that was damaged in one ledger

## How it showed

A review of the tests that had become looser found it. A changed byte in one server's ledger of 95afe40e became part of a sweep's record, or of that of a run without a result.

## Cause

The servers compared only the results in their ledgers.

## Fix

They compare every run and sweep, and take the text that most have.

## Test

`sweeps_and_runs_without_a_result_that_are_damaged_in_one_ledger_…` in `crates/cli/tests/cli/cluster/earlier/mod.rs`.
