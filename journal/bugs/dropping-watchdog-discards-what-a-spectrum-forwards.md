# The dropping watchdog discarded what a Spectrum forwards

Found by an outside check of the packet engine.

## How it showed

On a `spectrum-4`, all 245 packets that a storming host sent to an idle one were dropped as they arrived.

## Cause

[An earlier fix](dropping-watchdog-lets-a-stormed-ports-traffic-in.md) followed a design document, and applied it to every chip. SONiC's code discards arrivals only on Broadcom's chips without deadlock recovery.

## Fix

`hardware/storm_handler.rs` gives each preset the handler that SONiC gives its chip. See [1792](../1792-sonics-watchdog-by-chip.md).

## Test

The engine's `only_a_chip_that_drops_by_access_lists_discards_what_arrives_on_the_stormed_port`.

## Cost

Digests change under `drop` with a Spectrum, a Tomahawk 5 or a Tomahawk 6, if packets arrive on a port that is shut.
