# Each window of a sampled run counted the same later deadlock

Found by an outside trial of [the copy of the whole run](../560-a-copy-of-the-whole-run.md).

## How it showed

One deadlock was counted 11 to 13 times, and a sampled run without any took 40 s in place of 2.7 s. No release had this bug.

## Cause

The copy of the whole run was made for windows too. Each went on to the end of the load, with all the later faults.

## Fix

A window tests only its own cycles, as it did before. A sampled run whose routes can lock already gives `deadlocks` no upper limit.

## Test

The sampled engine's `windows_do_not_count_the_deadlock_of_a_later_fault`.

## Cost

A sampled run does not find a deadlock that its watchdog averted.
