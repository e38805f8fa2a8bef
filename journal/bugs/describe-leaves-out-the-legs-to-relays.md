# `describe` left out the messages to a checkpoint's relays

## How it showed

An outside trial of the packet engine counted 54 messages for 78.

## Cause

A GPU without a NIC sends each block to a relay first, and only the relay's message was counted.

## Fix

Both are counted.

## Test

`describe::the_estimated_counts_are_close_to_those_of_a_run_for_every_kind_of_load`.
