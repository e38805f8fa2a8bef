# Runs with different failures shared a verdict

## How it showed

An outside trial of verdicts and advice found it. A scheme that ran with `[failures]` was ranked against one that ran without.

## Cause

Every table but three was taken for a scheme's own setting.

## Fix

`Fingerprint` hashes everything but the keys of `Settings` and the scheme, which are what a variant may set. A new key is therefore shared unless it is a
setting.

## Test

`runs_are_comparable_if_they_differ_only_in_what_a_variant_may_set`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
