# Estimates passed a read that meets a checkpoint

## How it showed

A comparison with packets on drawn scenarios found it. The slowest of eight transfers took 629 µs, and both intervals ended at about 475 µs.

## Cause

The job beside them was 8% too slow in the fluid model, so its checkpoint began just after that transfer, and not just before.

## Fix

Beside a job, the fluid interval of the slowest of under 100 reads or writes reaches from the worst slowdown of any load.

## Test

`contradictions::a_read_can_meet_a_checkpoint_that_it_misses_in_the_fluid_model` in the tests of `fabric-sampled`.
