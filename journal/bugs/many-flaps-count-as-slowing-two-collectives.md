# Any number of flaps counted as slowing two collectives

## How it showed

An outside trial of the estimates found it. With 80 flaps, a bus bandwidth surely passed 1.5 GB/s where packets have 1.

## Cause

All stalls were added up, and charged as one.

## Fix

The gap records how many stalls it stands for.

## Test

`intervals::each_flap_can_slow_other_collectives` in the tests of `fabric-sampled`.
