# A NIC's credits followed the cells of no switch

Found by an outside check of the packet engine.

## How it showed

Under CBFC, one star gave two answers, as its chip was named in `[switch]` or in `[switch.leaf]`. `pfc.reaction` changed every port's credits too.

## Cause

Automatic credits begin with PFC's automatic headroom, which was worked out for a host with the settings of `[switch]`, and with the scenario's `[pfc]`.

## Fix

`memory_for_round_trips` gives a NIC no cells, and takes the default reaction time. So the credits of a fabric with neither stay as they were. The search for the worst frame now steps by cost as well as by cell, which takes 33 steps in place of 4,100 for each call. A run on a star of 3,000 hosts takes 0.70 s of CPU time in place of 1.35.

## Test

The engine's `credits_depend_neither_on_pfc_nor_on_cells_that_their_node_lacks`.

## Cost

Digests change under CBFC with automatic credits, if `[switch]` has cells or `pfc.reaction` is not the default.
