# `tune` gave tiers of Tomahawks a Pmax that they lack

## How it showed

An outside trial of the fixes to the import and the export found it. `[switch.leaf]` has the preset tomahawk-3 and `[switch.spine]` has tomahawk-4. `tune` searches a Pmax of 0.2, with which both chips would mark at 10%. `advise` also confirms such a fabric with the default of 0.2, which it rounds to 0.25 if the preset is in `[switch]`.

## Cause

`ecn_axes` in crates/study/src/changes/space.rs looks only at the preset of `[switch]`. Commit cf424174 left this case out.

## Fix

The search and the rounding both use `Chip::limiting_pmax`, which looks at every switch that takes the shared Pmax. A tier's own Pmax is not rounded.

## Test

`a_tier_of_tomahawks_limits_the_pmax_that_it_shares`.
