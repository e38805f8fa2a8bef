# A full Tomahawk 6 has no room for the headroom of two priorities

Found by an outside trial of the packet engine.

## How it showed

The manual said that every preset has room for two lossless priorities on all its ports with 100 m of cable. That scenario is refused for `tomahawk-6`, which would need 431 MB and has 265 MB.

## Cause

The manual was wrong, and the refusal is right. The smallest frame takes 82 B on the wire and a cell of 420 B in the buffer. Two priorities of a port can be paused one after the other, so each can fill its whole headroom.

## Fix

The manual names the exception and the setting that runs. **The scenario is still refused**, since no division of that memory rules out a drop.

Giving the preset a smaller pool of shared headroom would have accepted it. But we have no source for such a pool's size, and a default would then break the promise of no drops.

## Test

The engine's `a_full_tomahawk_6_runs_with_one_lossless_priority_or_with_shared_headroom` holds the manual's new sentences. `no_chip_drops_when_all_its_ports_send_the_smallest_frames_to_one` now includes this chip.

## Cost

None. No result changes.
