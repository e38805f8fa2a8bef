# Under `credit` and `rccc`, a reply moved the grants of another QP

## How it showed

When selective ACKs [lost their extension](../1120-a-nic-in-one-loop.md), seed 14000001 of `scripts/same-results` changed its digest. It runs `rccc` with spraying, and nothing in the model should have depended on where a report is stored.

## Cause

A receiver took every packet with an extension for a demand of the QP that the packet names. But a reply names a QP of the host that gets it. So a selective ACK, or the answer to a probe, counted as an empty demand
of the peer's QP with the same id. If the two hosts also sent to each other, that QP's next grants took the reply's port and entropy value, and its use of the ports was misjudged.

## Fix

Only data packets, trimmed packets and requests carry demands.

## Test

`a_reply_to_this_hosts_qp_does_not_move_the_grants_of_the_peers_qp_with_the_same_id`, in `grant_scheduler.rs`, gives the scheduler a reply on its other port, and requires the next grant to keep its own.

## Cost

Runs of `credit` or `rccc` with selective repeat or with probes may have other digests. Other schemes have no grants.
