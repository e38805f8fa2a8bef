# A sampled run with `until` wrote a summary that it could not read

## How it showed

An outside trial of the estimates found it. The fluid model delivered every flow before `until`, packets did not, and the run exited with 3.

## Cause

A window counted as the whole run if its bytes had reached the receivers, although slow receivers had not delivered them. Its infinite `last_delivery` was written as `null`. A fluid run of the same scenario was sure that nothing was undelivered.

## Fix

A window is the whole run only if its load has ended, and no infinite figure is stored. The messages that it leaves under way at `until` count as undelivered. A stop that packets can reach is a gap under both engines. The run's `status` is still the fluid model's.

## Test

`contradictions::packets_can_be_under_way_at_a_stop_that_the_fluid_model_has_beaten` in the tests of `fabric-sampled`.
