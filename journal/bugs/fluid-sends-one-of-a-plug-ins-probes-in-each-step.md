# The fluid model sent one of a plug-in's probes in each step

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A law that probes with every packet took 4.32 ms for a read that takes 1.28 with packets.

## Cause

The model asked whether the law wanted a probe only after all of a step's packets.

## Fix

It asks after each. Every figure under a plug-in [is unsure](../1732-what-was-never-validated.md) too.

## Test

`plugins::the_fluid_engine_gives_each_of_a_laws_packets_its_own_time_and_its_own_probe` in the tests of the command.
