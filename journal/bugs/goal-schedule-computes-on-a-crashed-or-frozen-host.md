# A GOAL schedule computed on a crashed or frozen host

Found by an outside check of the packet engine.

## How it showed

A `calc` of 100 ms ended on time although its host was down for 80 ms of it. A straggler that was frozen while it was late was no later for it.

## Cause

Only training and jobs knew a host's `Downtime`, and both added a straggler's lateness outside it.

## Fix

A step's time and its processor's reservation stop while the host is down, and the step fails if the host never returns. Lateness counts as computation.

## Test

The engine's `a_calc_stops_while_its_host_is_down_and_fails_if_that_never_returns` and `a_straggler_makes_up_none_of_its_lateness_while_it_is_frozen`.

## Cost

Digests change for GOAL schedules and for stragglers whose host crashes or freezes.
