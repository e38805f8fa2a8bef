# A message over a link with bit errors never ended

Found by an outside trial of the live fabric and its clients.

## How it showed

At a bit error rate of 2.5e-4, a message of 10 kB was still pending after 45 times `nic.give_up_after`.

## Cause

Each answered keepalive counted as progress, without limit. Bit errors spare small packets, so keepalives got through where data never did.

## Fix

Bit errors strike a work request's keepalive as often as the request's own packets, so it shares the data's fate as it does under every other fault. For any other cause of endless loss, a queue pair whose probes show every try to be lost stops counting keepalives when a measuring run would.

The limit alone would have taken over an hour by default, and one lucky packet would have renewed it. Data that only waits in a queue has no limit, because traffic must not make a message fail.

A trial of the first version found two regressions. Every keepalive counted as a full packet, which failed small messages that only waited. The limit also applied under `nic.timeout_action = "resend"`, which resends starved data although nothing is lost.

## Test

The model's `bit_errors_fail_a_request_in_time_but_not_one_whose_packet_is_small_enough_to_cross`, `a_request_fails_in_the_end_if_its_probes_show_that_every_try_is_lost` and `a_request_that_is_only_starved_does_not_fail_however_often_it_is_resent`.

## Cost

A message now fails if traffic crowds out every one of its tries for 34 times `nic.give_up_after`. Measuring runs are unchanged.
