# The fluid model gave a plug-in all packets of a step at one instant

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A law that slows down after a break of 3 µs took 2.56 ms for a read that takes 0.69 with packets.

## Cause

Every call of `on_sent` had the middle of its step as its time.

## Fix

The calls are spread over the time in which the packets leave. Every figure under a plug-in [is unsure](../1732-what-was-never-validated.md) too.

## Test

`plugins::the_fluid_engine_gives_each_of_a_laws_packets_its_own_time_and_its_own_probe` in the tests of the command.
