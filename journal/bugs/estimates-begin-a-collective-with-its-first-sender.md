# Estimates began a collective with its first sender

## How it showed

A comparison with packets on drawn scenarios found it. A send took 33 µs where packets take 41 µs.

## Cause

With packets, a collective begins with its first clear-to-send if a receiver is ready before any sender. The fluid model's totals went only by the senders.

## Fix

Each host notes when it was first cleared to send in a collective.

## Test

`figures::a_send_begins_when_its_receiver_is_ready` in the tests of `fabric-sampled`.
