# A slow NIC let its pauses expire, and its buffer overflowed

## How it showed

An outside trial of the packet engine found it. With `nic.efficiency = 0.25` and `pfc.quanta = 256`, 747 lossless packets were dropped.

## Cause

The NIC's refresh waited behind a frame that took four times as long as the cable's rate allows.

## Fix

[The link at its slowest](../550-links-at-their-slowest.md) includes the NIC's efficiency, and decides how long the NIC's XOFF holds.

## Test

`slow_links::a_pause_outlasts_a_refresh_that_waits_behind_a_frame_of_a_slow_nic` in the command's tests.
