# The trimming threshold ignored a tier's cells

## How it showed

An outside trial of the packet engine found it. A read took 13.9 ms with the chip under `[switch.leaf]`, and 3.63 ms with it under `[switch]`.

## Cause

The threshold was rounded in the cells of `[switch]`. `explain` had the same mistake for a full queue, and `describe` for scaled alphas.

## Fix

`Fabric::trimming_threshold` takes the switch, and the other two use its settings too.

## Test

`tier_settings::a_tier_trims_by_its_own_cells` in the command's tests.

## Cost

Digests change for runs that trim on a tier with cells of its own.
