# `save` left out a run's reruns

## How it showed

A review of the admitted limits found it. A fetched run had no `reruns.json`, and so neither its causes nor the controls of `[failures]`. `save` did not say so.

## Cause

The file was kept out of the bundle, whose checksum is the result's id, so that a run is one result before and after its reruns.

## Fix

It is stored as a file of its own, which the result's record names. A later `save` with other reruns replaces it, and one with none leaves it.

## Test

`a_run_that_is_saved_before_and_after_its_reruns_is_one_result` in `crates/cli/tests/cli/cluster/results.rs` fetches the file.
