# The watchdog made the deadlock that failed the scheme

Found by an outside check of the packet engine.

## How it showed

A ring with two slow receivers and a bound of 300 µs was graded `deadlocked`. It finishes without a watchdog, and under SONiC's.

## Cause

Eleven releases had let more packets into the ring before its first cycle, and the copy began from that state. The run without a watchdog could add a deadlock, but never clear one.

## Fix

If the lossless watchdog has released a peer before the first deadlock, that counts only if the run also locks without its help. See [1791](../1791-copies-from-the-faults-so-far.md).

## Test

The engine's `a_cycle_that_only_the_lossless_watchdogs_releases_have_closed_is_no_deadlock`.

## Cost

One more copy for such a run, until it locks. No digest changes.
