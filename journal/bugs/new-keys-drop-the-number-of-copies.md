# New keys took a cluster from five copies to three

## How it showed

An outside trial of the operator's tools found it. After the manual's steps for new keys, the servers removed two of the five copies of every result.

## Cause

A server ignored a stored list with other keys, and the new files had the default number of copies.

## Fix

The stored number stays, unless the new files have another than the default. The manual's steps also carry `machine` and `keep_free_mb` over.

## Test

`a_cluster_that_gets_new_keys_keeps_its_number_of_copies` in `crates/cli/tests/cli/cluster/resizing/placement.rs`.
