# The fluid engine called `on_sent` once for many packets

## How it showed

An outside trial of the estimates found it. Under a law that counts its packets, a read took 31.6 ms where packets take 9.2 ms.

## Cause

All the bytes of a step or a round came in one call.

## Fix

A plug-in that has `on_sent` gets a call for each packet.

## Test

`plugins::the_fluid_engine_gives_a_law_its_packets_its_rare_acks_and_any_window` in the command's tests.

## Cost

Fluid runs of such a plug-in take longer. That was not timed.
