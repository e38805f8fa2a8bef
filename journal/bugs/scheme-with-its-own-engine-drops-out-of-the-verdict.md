# A scheme with its own engine dropped out of the verdict

## How it showed

A later outside trial of gates and folders found it. `report` judged only one of the two schemes that `run` had compared.

## Cause

Every key that is no table was taken to be shared.

## Fix

It is [the one hash of what a variant may not set](runs-with-different-failures-share-a-verdict.md).

## Test

`runs_are_comparable_if_they_differ_only_in_what_a_variant_may_set`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
