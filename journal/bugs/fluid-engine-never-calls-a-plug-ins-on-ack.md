# The fluid engine never called a plug-in's `on_ack`

## How it showed

An outside trial of the estimates found it. Under a law with `ack_every = 256`, a read took 321 ms where packets take 35 ms.

## Cause

Rare ACKs were taken to mean that the scheme reads none, which is true only of the built-in schemes.

## Fix

Every plug-in gets its ACKs, and has its bytes in flight counted. ACKs are still merged by step, so `on_ack` is a [gap](../530-gaps.md).

## Test

`plugins::the_fluid_engine_gives_a_law_its_packets_its_rare_acks_and_any_window` in the command's tests.

## Cost

Marks on times are unsure under a plug-in that has `on_ack`.
