# A sweep said that a chip passes which no switch had

## How it showed

An outside trial of open leads showed it. Both tiers had their own preset.

## Cause

The check of varied settings left `switch.preset` out.

## Fix

It has no such exception.

## Test

`a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own`.
