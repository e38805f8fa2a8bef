# An early release hid a deadlock from the gate

Found by an outside trial of the packet engine.

## How it showed

On a ring with two slow receivers, the watchdog released two ports and no cycle formed. The run met `deadlocks = 0`, although the same seed locks without a watchdog and under a real switch's.

## Cause

A copy was made only where the watchdog had acted on a cycle.

## Fix

If no cycle was a deadlock, one more copy repeats the whole run without the watchdog. See [560](../560-a-copy-of-the-whole-run.md).

## Test

The engine's `a_deadlock_counts_although_an_early_release_keeps_its_cycle_from_forming`. `a_run_whose_routes_cannot_form_a_cycle_is_not_simulated_again` now has faults too.

## Cost

A run whose routes can form a cycle, and whose watchdog acted without finding a deadlock, takes about twice as long.
