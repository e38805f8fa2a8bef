# The summary and the plot gave ECN thresholds that no switch had

## How it showed

An outside trial of the packet engine found it. With `switch.leaf.ecn`, they showed 400 kB and 1.6 MB for a switch that marked from 20 to 80 kB.

## Cause

All output printed the table of `[switch]`.

## Fix

`Fabric::ecn_in_force` lists what the ports have, by speed and by tier. The table of `[switch]` can no longer be printed. Warnings name the tier's key.

## Test

`tier_settings::the_ecn_thresholds_that_are_shown_are_those_of_each_tier` in the command's tests.

## Cost

An entry of `ecn` in `summary.json` may have a `tier`, and a speed may then have several entries.
