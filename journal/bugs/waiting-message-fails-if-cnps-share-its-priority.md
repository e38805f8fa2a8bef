# A message that only waited failed, if CNPs had the priority of its data

Found by an outside trial of the packet engine.

## How it showed

With `nic.cnp_priority = 3` and a slow receiver, a message failed after 1 s in a star that had no fault and dropped nothing.

## Cause

A keepalive overtook data only because it had the priority of CNPs. Data at that priority, or at a strict one above it, held the keepalive up too.

## Fix

Keepalives, the probes of planes and their answers go ahead of all queues and ignore pauses, as those of a live fabric's clients already did.

We did not simply mark them as urgent. A frozen node discards an urgent packet without a record, where it used to hold a keepalive and answer later. So they still wait in the buffer of a frozen node.

## Test

The engine's `a_message_outlasts_a_deep_queue_that_cnps_share_with_the_data` and `a_message_outlasts_other_data_that_fills_or_starves_the_priority_of_cnps`.

## Cost

Digests may change in runs that send such probes. If CNPs have a lossless priority and a frozen node is pausing it, a probe has no room there, and is discarded without a row in `drops`.
