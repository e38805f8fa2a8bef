# A switch with fewer cables than slices was exported with part of its shared headroom

Found by an outside check of the imports and exports.

## How it showed

A Tomahawk 2 with three cables got 6,724,224 B of the 8,965,632 B in `rounded.toml`.

## Cause

The export added up the headroom of the slices, and the model sets none aside in a slice without a cable.

## Fix

A fixed size is written whole, and the lossy pool is that much smaller. A share such as `"50%"` is still the sum over the slices.

## Test

`round_trip::a_switch_with_fewer_cables_than_slices_is_given_all_its_shared_headroom` in the tests of `config`.

## Cost

None.
