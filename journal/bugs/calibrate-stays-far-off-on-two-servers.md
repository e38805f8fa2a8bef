# `calibrate` left a fit of two servers far off

## How it showed

A rack takes 61 µs up to 8 KiB, and about 500 µs from 512 KiB to 8 MiB. After the fit, the sizes that were held out were 38% off on average, and 86% at worst.

## Cause

The step is where NCCL changes from LL to LL128, and all protocols shared one fitted latency. The tuner also chose by the fitted latencies, which a real one cannot know.

## Fix

Each protocol has its own latencies, and the tuner chooses by NCCL's figures. Those sizes are 8% off, and 18% at worst. See [journal 920](../920-the-tuner-and-a-latency-for-each-protocol.md).

## Test

`calibration::a_protocol_that_is_slow_on_a_rack_gets_its_own_latency` in the command, and `nccl::a_protocol_s_own_latencies_slow_only_that_protocol_and_change_no_choice` in the engine.

## Cost

A fit has up to six more searches.
