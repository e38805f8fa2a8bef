# `tune` refused a scenario whose tiers had their own ECN thresholds

## How it showed

An outside trial of the fixes to verdicts found it. The refusal named a flag that nobody had given.

## Cause

The new check of varied settings also met the axes that `tune` chooses itself.

## Fix

A search has no axis for a threshold that every tier replaces.

## Test

`a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own`.
