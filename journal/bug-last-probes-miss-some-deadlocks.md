# Open: last probes miss some deadlocks that a queue's limit or a crowded pool holds

## How it showed

On [the crowded ring](bug-cycle-that-a-rising-threshold-ends-is-called-a-deadlock.md), with seed 1065, a queue limit of 100 kB and a bound of 100 µs, a cycle closes at 728 µs and the watchdog breaks it at 733 µs without a report.
With the watchdog stopped at that instant, it never moves again. Of 101 variations with a queue limit and short bounds, 2 lost their first deadlock in this way. Both reported a later one, so no verdict changed.

## Cause

Before it gives a link credit, a switch counts the port's packets that are [beyond a queue's limit](bug-deadlock-behind-a-queue-limit-is-not-reported.md) as ordinary ones. Only then does it look at what keeps the port paused, so it no longer sees them.
Last probes also take the pool to empty for a port that may lose some of its packets, as queries [no longer do](bug-deadlock-in-a-crowded-pool-is-not-reported.md).

## Fix

It is not fixed. A first attempt remembered the earlier state for queries alone, which changes no run without a cycle. It cured neither of the 2 runs, because no last probe went round.

A second attempt called `remember_wait` before each `begin_credits` of a port that has such packets, and cured both. Another applied the queries' rule for a crowded pool in `present_wait`. But both send last probes further in runs that have no cycle,
so they can change the digests of any fabric with long pauses, and we did not measure their cost on a large one. That is the only reason why they were not kept.

## Test

`known-issues/model/last-probes-miss-some-deadlocks/repro` is expected to fail. It passed with the second attempt.

## Cost

Nothing was changed.
