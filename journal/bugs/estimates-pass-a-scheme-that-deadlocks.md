# Estimates passed a scheme that deadlocks

## How it showed

An outside trial of the estimates found it. After a link failed, packets deadlocked, and both estimates passed `--require`. Without a watchdog, they also passed a run whose pauses exceed `watchdog.bound`.

## Cause

A gap that allows deadlocks counted only against a requirement on `deadlocks`. A long pause without a watchdog was no gap.

## Fix

Both make the grade `unsure`, as a message that may be lost does. So no estimate of a lossless fabric passes if traffic meets a failed link.

## Test

`engines::an_estimate_that_may_deadlock_or_outlast_the_bound_passes_no_gate` in the tests of `fabric-bench`.
