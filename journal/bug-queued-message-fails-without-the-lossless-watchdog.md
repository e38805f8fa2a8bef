# Without the lossless watchdog, a client's message failed while it waited in a queue

## How it showed

In a live star at 100 Mb/s with `watchdog.action = "off"` and `nic.give_up_after = "20ms"`, five bytes waited behind 40 ms of other hosts' data. They were told `failed`,
although nothing was at fault.

## Cause

Keepalives counted only under the lossless watchdog, because without it a queue may be in a deadlock, and its messages must fail in the end.

## Fix

Without that watchdog, the keepalives of a work request count for a limited time: as long as the slowest link or receiver takes for all that the switches and one NIC can
hold. The messages of a scenario's load are as before. A message whose packets are dropped for `nic.give_up_after` still fails.

## Test

`live::healthy::a_message_that_waits_in_a_queue_does_not_fail_without_the_lossless_watchdog` in the command's tests. It failed before the fix.
`a_message_that_is_paused_for_ever_fails_although_its_keepalives_are_answered` shows that the time is limited.

## Cost

Without the lossless watchdog, a client's message in a deadlock or a pause storm fails later, by up to that time. It is 1.3 s for one switch of 16 MB at 100 Mb/s, and
grows with the number of switches.
