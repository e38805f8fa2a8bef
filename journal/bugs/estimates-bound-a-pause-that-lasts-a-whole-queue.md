# Estimates bounded a pause that can last as long as a whole queue

## How it showed

A comparison with packets on drawn scenarios found it. The longest pause took 640 µs with packets, and the intervals ended at 185 and 232 µs.

## Cause

A port stays paused until its own bytes leave, and those can be anywhere in a queue. The interval had no upper end only if the fluid model had no pause at all.

## Fix

It has none wherever a port can be paused.

## Test

`contradictions::a_pause_can_last_until_a_whole_queue_has_drained` in the tests of `fabric-sampled`.

## Cost

In such a run, only packets can pass a requirement on `longest_pause`.
