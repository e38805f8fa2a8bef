# `stop_at_miss` turned a failing scheme into a passing one

## How it showed

A later outside trial of gates and folders found it. The seeds that had certainly missed counted for nothing.

## Cause

They counted as interrupted.

## Fix

It is [that for `--until`](until-turns-a-failing-scheme-into-one-that-meets-the-requirement.md).

## Test

`the_seeds_that_stop_at_a_miss_keep_their_scheme_from_passing`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
