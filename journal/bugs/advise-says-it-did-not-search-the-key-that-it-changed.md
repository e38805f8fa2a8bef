# `advise` said that it did not search the key that it changed

## How it showed

An outside trial of verdicts and advice found it. A key that was given with both `--set` and `--vary` was called pinned.

## Cause

The note listed every pin, also those that a list of values frees.

## Fix

It leaves those out.

## Test

`a_key_whose_values_are_listed_is_not_called_pinned`, in `crates/cli/tests/cli/advice/choices.rs`.

## Cost

None.
