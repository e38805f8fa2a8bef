# Sampled runs without a spare core slowed down tenfold

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. Three seeds on three threads took 69 s at full coverage, and 6 s one after another.

## Cause

After every slot, the sampler reserved the memory of a waiting window, found no core and dropped the reservation. Each reservation counts for 15 s, and each later one read the clock for all of those.

## Fix

It asks for the core first.

## Test

`sampler::tests::a_window_that_has_no_core_reserves_no_memory` in `fabric-sampled`.
