# A ring across two sites was five times too fast in the fluid model

## How it showed

An outside trial of the estimates found it. An all-reduce over 40 km took 5.6 ms where packets take 26.3 ms.

## Cause

The units of a dilated ring have no window, and take the mean latency of the ring's hops.

## Fix

Rings keep their single slices if any cable has a delay of 10 µs or more.

## Test

`agreement::a_ring_across_two_sites_is_as_slow_as_its_long_hops_make_it` in the tests of `fabric-fluid`.

## Cost

Long rings in such a fabric have up to 16 times as many messages in the fluid model.
