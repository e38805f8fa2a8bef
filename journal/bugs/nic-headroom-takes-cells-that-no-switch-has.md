# A NIC's headroom took cells that no switch had

## How it showed

A campaign of random scenarios found it. Seeds 11560021, 11560033 and 12560027 gave other digests when the switches' keys were given for each tier.

## Cause

A NIC's headroom is sized like its switch's, but took the cells of `[switch]`. That decides how much link credit a slow receiver gives.

## Fix

It takes the settings of the switch that the port is attached to.

## Test

`tier_settings::a_slow_receiver_takes_nothing_from_cells_that_no_switch_has` in the command's tests.
