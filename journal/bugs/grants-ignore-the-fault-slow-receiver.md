# Grants ignored the fault `slow_receiver`

Found by an outside check of the packet engine, which read it in the code.

## How it showed

`credit` and `rccc` paced their grants by `nic.slow_receivers` and by PCIe, but not by the same rate given as a fault. So two ways of saying one thing could rank the schemes differently.

## Cause

The scheduler of grants took the host's lasting rate once.

## Fix

It takes the same list of rates as the receive buffer, and changes its pace with them. A wait that was worked out for one rate ends with that rate.

## Test

The engine's `grants_follow_a_slow_receiver_whether_a_setting_or_a_fault_slows_it`.

## Cost

Digests change under `credit` and `rccc` with that fault.
