# Estimates lost the start of collectives if receivers learn at the ACK

## How it showed

An outside trial of the estimates found it. An all-to-all took 8.9 µs where packets take 29 µs.

## Cause

The totals of single slices were dated from their posting, and not from when their rank had the data.

## Fix

They are dated from when the rank had the data.

## Test

`gaps::a_collective_begins_when_its_ranks_are_ready_also_if_receivers_learn_at_the_ack` in the tests of `fabric-sampled`.

## Cost

Digests of the affected fluid and sampled runs change.
