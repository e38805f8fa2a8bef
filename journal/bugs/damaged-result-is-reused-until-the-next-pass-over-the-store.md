# A result that a fetch had found damaged was reused

## How it showed

An outside trial of the operator's tools found it. Every copy of a result was damaged, and a fetch exited with 3. `status` had no warning, and asking for the run reused the result until the servers had next read all their files.

## Cause

Only the scrub noted the files that a server could not repair.

## Fix

A server notes a damaged file whenever it fails to replace it, whoever has asked.

## Test

`damage_that_a_fetch_has_found_is_acted_on_before_the_store_has_been_read_through` in `crates/cli/tests/cli/cluster/stores.rs`.
