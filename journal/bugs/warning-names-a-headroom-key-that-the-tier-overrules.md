# A warning named a key of headroom that a tier overrules

## How it showed

An outside trial of the packet engine left it as a lead. With too small a `switch.leaf.headroom`, the warning and the explanation named `switch.headroom`, which cannot help. The assumptions left out a pool that only a tier had.

## Cause

The keys were fixed text.

## Fix

`SwitchSettings::headroom_keys` gives the keys that are in force at a tier, and all three use it.

## Test

`warnings::too_little_headroom_is_blamed_on_the_key_that_is_in_force`.
