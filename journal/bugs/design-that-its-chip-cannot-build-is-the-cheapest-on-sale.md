# A design that its chip cannot build was the cheapest on sale

## How it showed

An outside trial of verdicts and advice found it. A leaf of 25.6 Tb/s on a chip of 6.4 Tb/s was named the cheapest on sale.

## Cause

Only a warning knew of the capacity.

## Fix

It is one of the clauses of `beyond_chip`, which the verdict and the notes on designs give.

## Test

`a_switch_beyond_the_capacity_of_its_chip_is_not_on_sale`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
