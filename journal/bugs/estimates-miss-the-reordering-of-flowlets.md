# Estimates missed the reordering of flowlets

## How it showed

An outside trial of the estimates found it. With a gap of 32 µs under go-back-N, an all-to-all surely passed at 2.8 ms where packets take 4.3 s.

## Cause

The fluid model never lets a flowlet overtake another.

## Fix

Under go-back-N, it is a [gap](../530-gaps.md) if queues, pauses or cables can make two paths differ by `routing.flowlet_gap`. So are retransmissions in windows in which the fluid model lost nothing.

## Test

`gaps::a_setting_that_is_not_modelled_is_named_and_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
