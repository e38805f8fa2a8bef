# Estimates surely failed messages that are shorter than a step

## How it showed

A comparison with packets on drawn scenarios found it, as case 971087. Flows had a slowdown of 1.0 with packets, and of 15.9 in both estimates.

## Cause

No ACK could come before the end of the step in which its message was sent.

## Fix

Deliveries and ACKs have [their true times](../976-acks-within-a-step.md).

## Test

`contradictions::a_message_can_be_acknowledged_within_its_step` in the tests of `fabric-sampled`.
