# The fluid engine stalled under a plug-in's very large window

## How it showed

An outside trial of the estimates found it. With a window of `DBL_MAX`, no message was delivered.

## Cause

The room in the window overflowed a 64-bit integer.

## Fix

It is worked out in floating point.

## Test

`plugins::the_fluid_engine_gives_a_law_its_packets_its_rare_acks_and_any_window` in the command's tests.

## Cost

None.
