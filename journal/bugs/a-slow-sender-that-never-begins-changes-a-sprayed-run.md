# A `slow_sender` that never began changed a run that sprays

Found by an outside check of the packet engine.

## How it showed

With NICs that spray over several ports, a fault that came after the run's end moved its last ACK by up to 14%. Of 30 small scenarios that we tried, 20 had other times for their messages.

## Cause

A NIC that is ever to be slow served its ports in the throttle's order from the start. That order decides ties.

## Fix

The throttle serves the ports only while the host is slow.

## Test

The engine's `a_slow_sender_that_is_still_to_come_changes_nothing_at_a_nic_that_sprays`.

## Cost

Digests change for runs with that fault at a NIC with several ports.
