# A fluid run never ended under go-back-N

## How it showed

An outside trial of the estimates found it. Packets finish in 53 ms, and the fluid run still had 19 messages after 36 s.

## Cause

Senders went back at once, with no random back-off, and never gave up while they had a route.

## Fix

They back off as the packet model's do, and give up after `nic.give_up_after` without progress.

## Test

`recovery::go_back_n_gets_every_message_through_a_queue_that_keeps_overflowing` in the tests of `fabric-fluid`.

## Cost

The run now ends after 18 ms, which is three times too soon. Marks on it are unsure.
