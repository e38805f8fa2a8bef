# A long RTO made messages fail after a quick restart

Found by an outside trial of the live fabric and its clients.

## How it showed

With `nic.rto` at 67 ms, a restart of 0.1 s made 3 to 10 of 25 streams report `failed` for messages that were in the inbox.

## Cause

A sender asked for a missing receipt only after twice `nic.rto`, which was beyond `nic.give_up_after`. A question or a packet that was lost in the restart also waited for a whole RTO.

## Fix

The question comes after at most an eighth of `nic.give_up_after`. The RTO of a queue pair that carries clients' messages or receipts is at most a quarter of it, though never cut below two round trips.

## Test

`live::healthy::a_receipt_that_a_restart_has_lost_is_asked_for_in_time_however_long_the_rto_is`, and the model's `a_request_is_resent_soon_after_a_short_outage_however_long_the_rto_is`, under every scheme.

## Cost

Clients' packets may be resent sooner than the scenario's `nic.rto` says. The scenario's own load keeps that RTO.
