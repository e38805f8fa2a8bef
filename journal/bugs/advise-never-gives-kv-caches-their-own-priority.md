# `advise` never gave KV caches their own priority

## How it showed

An outside trial of verdicts and advice found it. A search ended with `not_found` where `kv_priority = 4` passes.

## Cause

Only a checkpoint counted as a second kind of a table's traffic.

## Fix

KV caches count too.

## Test

`kv_caches_are_offered_a_priority_of_their_own`, in `crates/cli/tests/cli/advice/choices.rs`.

## Cost

None.
