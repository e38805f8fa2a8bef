# Nested TOML overflowed the stack

## How it showed

A scenario of 13 kB was 6,241 levels deep. It aborted `describe`, and in a run folder it aborted `serve` and a cluster's server.

## Cause

The parser limits brackets to 80 levels and a key to 80 parts, but the two multiply, and nothing else bounded the depth.

## Fix

`too_deep_at` in `scenario/document/nesting.rs` adds up brackets and dots over the parser's own tokens, before any tree is built, and more than 24 levels are refused.
It guards scenarios, the values of `--set`, a sweep's file and a cluster's files.

## Test

`deeply_nested_toml_is_refused_and_overflows_no_stack` in `crates/cli/tests/cli/intruder/run_folders.rs`. The build from before the fix aborts in it.

## Cost

TOML is split into tokens twice.
