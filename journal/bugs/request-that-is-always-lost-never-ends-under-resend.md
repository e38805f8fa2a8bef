# Under `resend`, a request whose data was always lost never ended

A review of the tests found that [an earlier fix](message-over-a-link-with-bit-errors-never-ends.md) had left this out.

## How it showed

In the model's harness, with `nic.timeout_action = "resend"` and a path that carries only empty packets, a client's message stayed pending. It was not shown on a live fabric.

## Cause

Answered keepalives renew a request until probes show that every try is lost. A QP that only resends cannot tell lost data from data that waits, so it had no limit.

## Fix

After 17 times `nic.give_up_after` without progress, the QP of a request probes whatever the setting says. The limit of 34 times then holds under both settings.

## Test

`a_request_fails_in_the_end_if_its_probes_show_that_every_try_is_lost` has both settings. `a_request_that_is_only_starved_does_not_fail_however_often_it_is_resent` is unchanged.

## Cost

Under `resend` too, a message now fails if traffic crowds out every one of its tries for that long. Measuring runs are unchanged.
