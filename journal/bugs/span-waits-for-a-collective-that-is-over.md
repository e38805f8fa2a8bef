# A span waited for a collective that was over

## How it showed

In [a try of `hall-16k`](../2071-the-hall-at-full-coverage-again.md) at full coverage, four of about 900 spans never caught up. They held up three of the four runs, and one of those diverged after 27 minutes and began again as a packet run.

## Cause

We repeated the span of `trimmed` from 350.5 ms, and printed what it waited for. That was one all-to-all of the experts. The fluid model's ledger had it as begun before the hand-over and as ended, with no bytes and no rank's end in the span.
The packets' ledger had no trace of it, and a unit that only the fluid model had ended counted as one that packets have yet to begin.

We think that only the last ACK of a forwarded message was under way at the hand-over, which packets end without a record. We did not check that, nor repeat the other three spans.

## Fix

A unit that the fluid model began before the hand-over and has ended, and of which packets have no trace, is not waited for. Packets begin in that model's state, so it had nothing left for them to do.
The span of `trimmed` now catches up in 2 ms.

## Test

`no_span_waits_for_a_collective_that_was_over_at_its_hand_over` in `fabric-sampled` plants that entry in the ledger. Some 150 hand-overs of small all-to-alls did not make one by themselves.
