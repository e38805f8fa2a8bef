# A sweep said that a buffer passes which no switch had

## How it showed

An outside trial of the core found it. Both tiers had their own buffer, and `switch.buffer=1MB` was named as the best point.

## Cause

The check of varied values knew the tiers of links, but not those of switches.

## Fix

Any varied setting of `[switch]` that every tier replaces is refused.

## Test

`a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own`.
