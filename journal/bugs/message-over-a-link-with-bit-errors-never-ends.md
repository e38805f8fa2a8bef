# A message over a link with bit errors never ended

Found by an outside trial of the live fabric and its clients.

## How it showed

At a bit error rate of 2.5e-4, a message of 10 kB was still pending after 45 times `nic.give_up_after`.

## Cause

Each answered keepalive counted as progress, without limit. Bit errors spare small packets, so keepalives got through where data never did.

## Fix

Bit errors strike a work request's keepalive as often as a full packet, so it shares the data's fate as it does under every other fault. For any other cause of endless loss, a queue pair that resends without progress stops counting keepalives when a measuring run would.

The limit alone would have taken over an hour by default, and one lucky packet would have renewed it. Data that only waits in a queue has no limit, because traffic must not make a message fail.

## Test

The model's `a_request_fails_in_time_if_bit_errors_corrupt_every_full_packet` and `a_request_fails_in_the_end_if_only_empty_packets_ever_arrive`.

## Cost

A message now fails if traffic crowds out every one of its tries for 34 times `nic.give_up_after`. Measuring runs are unchanged.
