# Fluid pauses kept the bound of a watchdog that is off

## How it showed

A second outside trial of the estimates found it. The longest pause was 10 ms where packets have 63 ms.

## Cause

Every pause was lifted at `watchdog.bound`.

## Fix

Without a watchdog, a pause is lifted only if pauses could form a cycle. Such a run has no bound on its pauses.

## Test

`queues::without_a_watchdog_no_pause_ends_at_its_bound` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
