# A sampled run said that a sound fabric had delivered out of order

## How it showed

All three sampled runs of `hall-16k` under `hpcc` ended with `CHECK FAILED`, for "messages numbered out of turn" in a window. No smaller hall had shown it.

## Cause

The fluid model lets a message [get ahead of an older unit](../977-units-that-share-a-qp.md) of other traffic on its QP. A hand-over numbered them in that order, but kept the times at which they had been posted.
The checker rightly requires that a connection's messages begin in the order of their numbers. No packet was out of order.

## Fix

A NIC that takes a QP over dates no message before the one ahead of it. That is also when the unit's slices would have been posted.

## Test

`messages_that_took_turns_on_a_qp_begin_in_the_order_of_their_numbers` in `crates/sampled/tests/sampled/hand_over.rs` fails without the fix.
