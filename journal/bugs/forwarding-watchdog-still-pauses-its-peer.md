# The forwarding watchdog still paused its peer

Found by an outside check of the packet engine.

## How it showed

A port of a `spectrum-4` that was forwarding sent 1,206 PFC frames, and the run kept the promise of no drops. On a real switch PFC is then off, and the incast overflows.

## Cause

The action only ignored the peer's pauses. SONiC clears the priority in the port's PFC mask, which stops both directions. Its handlers for `drop` derive from that one, so they do the same.

## Fix

Under both actions a port stops pausing its peer until it is restored, unless its chip has deadlock recovery. See [1792](../1792-sonics-watchdog-by-chip.md).

## Test

The engine's `a_stormed_port_stops_pausing_its_peer_unless_the_chip_has_deadlock_recovery` and `a_port_that_is_restored_pauses_its_peer_again`.

## Cost

Digests change under `drop` and `forward`, if a port on which the watchdog has acted would pause its peer.
