# Open: a cycle that a rising threshold ends is called a deadlock

## How it showed

A ring of four switches has 2 MB buffers, an `alpha` of 0.02, three lossless priorities and two slow receivers. The watchdog's first act is to report a deadlock, at 2.91 ms, so the scheme is not ranked. Without a watchdog the run finishes.
It was found with the patched copy that [judged the last probes](bug-deadlock-that-closes-just-before-a-release-is-not-reported.md), in 1 of 84 runs with a deadlock and buffers of at most 2 MB. The report comes from an ordinary probe.

## Cause

`SharedBuffer::stays_paused` takes an ingress port that can lose none of its packets to stay paused. But its threshold rises as other ports and priorities drain the pool, and the switch checks the XON condition again whenever it refreshes the XOFF.
With `pfc.expires = false` there is no such check, and the same run without a watchdog does not finish.

## Fix

One attempt took all of the pool to drain, except what waits at the cycle's priority for other switches. The script then passed. We ran it on 250 variations of the ring, with other seeds, buffers, `alpha` and receivers.

| Without a watchdog | Runs in which the watchdog's first act was to report a deadlock | With the attempt |
|---|---|---|
| The run finishes | 5 | None reports a deadlock |
| The run does not finish | 99 | 81 still report one first, 16 report one later, and 2 report none |

Those two may be deadlocks that are missed, because another priority's deadlock holds the pool, or cycles that end and close again. That was not settled, so the attempt was not kept. An exact query would have to follow the queues that hold
the pool, of any priority, and count as free only what may drain.

## Test

The script in `known-issues/model/`, which is expected to fail.

## Cost

None.
