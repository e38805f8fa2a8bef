# A sweep said that an `xoff` passes which every tier's `alpha` replaced

## How it showed

An outside trial of the fixes to verdicts found it. Both points had one digest.

## Cause

The check looked only for a key of the same name.

## Fix

`alpha` and `xoff` count as one setting.

## Test

`a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own`.
