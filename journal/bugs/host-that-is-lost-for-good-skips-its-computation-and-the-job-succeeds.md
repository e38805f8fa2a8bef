# A host that was lost for good skipped its computation, and its job succeeded

Found by an outside check of this round's fixes to the packet engine.

## How it showed

A ring computed for 20 ms between two iterations. Host 0 was frozen from 5 to 55 ms, so the job ended at 70.5 ms. If that host also crashed for good at 62 ms, all 96 messages were delivered and the job ended at 55.2 ms. A GOAL `calc` that waited behind one that could never end ran too.

## Cause

A computation that reaches a fault which never ends must still end, so that the run does. It was given its nominal end, without any fault, in the trust that its messages would then fail. After an earlier outage, that time lay before the last fault, when the host could still send. A job's operations and GOAL's steps were marked as failed, but at that same early time.

## Fix

`Downtime::compute` is the one rule for all five callers. Such a computation fails when it would have ended without the last fault, which is always after that fault has begun. This also removes the one difference that [1791](../1791-copies-from-the-faults-so-far.md) left between a run and its repeat.

## Test

The engine's `a_host_that_returns_and_is_then_lost_before_it_has_computed_fails_its_job` and `a_calc_behind_one_that_never_ends_does_not_run_while_its_host_is_back`.

## Cost

Digests change only if one computation meets both an outage that ends and one that does not.

## A wrong guess

The first test demanded that nothing be delivered after the freeze began, and failed under the `ideal` profile. There the healthy host sends without waiting for the other, and its message rightly arrives at the thaw. The test now demands it of the lost host's own messages.
