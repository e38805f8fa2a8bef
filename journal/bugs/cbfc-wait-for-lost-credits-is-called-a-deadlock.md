# Under CBFC, a wait for lost credits was called a deadlock

Found by an outside check of the packet engine.

## How it showed

One flow on a star at 800 Gb/s lost its credits to bit errors. Without a watchdog the run ended as a `deadlock` after 200 µs, although the next report would have returned them after 256 µs.

## Cause

`Fabric::time_to_settle` counted how long a PFC pause holds, but neither `cbfc.sync_period` nor `cbfc.update_spacing`. The copies that test cycles use the same time.

## Fix

It adds both, as the ports apply them. Ports and `time_to_settle` take them from the same two functions in `fabric/capacity.rs`.

## Test

The engine's `a_wait_for_credits_that_are_lost_or_held_back_is_no_deadlock`.

## Cost

A real deadlock under CBFC is declared that much later, which changes its digest.
