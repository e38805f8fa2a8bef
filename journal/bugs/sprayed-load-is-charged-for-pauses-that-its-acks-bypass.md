# A sprayed load was charged for pauses that its ACKs bypass

It was found by an outside check of the packet engine's metrics.

## How it showed

It had 89% for 0%.

## Cause

Both directions were taken with both priorities.

## Fix

The way out has the data's priority, and the way back that of ACKs.

## Test

`a_sprayed_load_is_not_charged_for_pauses_that_its_acks_bypass`.

## Cost

None.
