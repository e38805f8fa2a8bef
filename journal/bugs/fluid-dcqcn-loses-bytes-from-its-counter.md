# DCQCN lost bytes from its counter in the fluid engine

## How it showed

An earlier study of the fluid model reported it. With `increase_bytes = "64KiB"`, two flows took 2.56 ms where packets take 2.50 ms.

## Cause

The counter went to zero when it was full. The fluid engine reports a whole step or round at once, so the rest was lost. `dcqcn-paper` did the same.

## Fix

The counter keeps the whole packets beyond its period. A packet run never has any, so its results are unchanged.

## Test

`agreement::the_byte_counter_of_dcqcn_keeps_all_the_bytes_of_a_step` in the tests of `fabric-fluid`.
