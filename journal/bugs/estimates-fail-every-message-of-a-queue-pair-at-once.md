# Estimates failed every message of a QP at once

## How it showed

A second outside trial of the estimates found it. After an outage of 1.1 s, 101 messages failed where packets fail 10.

## Cause

The fluid model had one deadline for a whole QP.

## Fix

Each message has `nic.give_up_after` from its own posting.

## Test

`recovery::each_message_has_its_own_time_before_it_fails` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
