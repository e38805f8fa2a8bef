# Swift's messages stayed pending for minutes after an outage

Found by an outside trial of the live fabric and its clients.

## How it showed

After their receiver had been down for 20 s, about 40 messages were still pending 100 s later, in an idle and healthy fabric.

## Cause

After five losses Swift paces one packet in 1,000 round trips, and a new message waited for that gap. [The audit had met the same](live-messages-stay-pending-after-a-one-way-partition.md), and that entry has the options.

## Fix

A client's message waits for its pacer for at most one RTO. [A rule for all QPs](swift-stalls-for-minutes-after-a-receiver-freezes.md) has since replaced this one.

## Test

The model's `a_request_is_delivered_soon_after_an_outage_has_shrunk_the_window_to_its_minimum`.

## Cost

No scheme can slow a client's message below one packet in each RTO. Measuring runs are unchanged.
