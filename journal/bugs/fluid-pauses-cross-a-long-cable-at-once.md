# Pauses crossed a long cable at once in the fluid model

## How it showed

An outside trial of the estimates found it. Over 40 km the peak queue was 2.8 MB where packets have 20 MB.

## Cause

An XOFF took effect in the step in which it was sent.

## Fix

XOFF and XON take the round trip of the cable, in whole steps.

## Test

`queues::a_long_cable_delivers_a_round_trip_of_bytes_after_each_xoff` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
