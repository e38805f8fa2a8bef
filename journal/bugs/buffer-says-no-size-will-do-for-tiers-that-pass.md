# `buffer` said that no size will do if each tier had its own

## How it showed

An outside trial of the fixes to verdicts found it. The fabric passed by a wide margin.

## Cause

It took the new refusal of a replaced setting for a size that cannot be built.

## Fix

It refuses such a scenario at once, and names the key to sweep.

## Test

`a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own`.
