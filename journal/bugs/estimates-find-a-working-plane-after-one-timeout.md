# Estimates found a working plane after one timeout

## How it showed

An outside trial of the estimates found it. With three of four planes down, an all-reduce took 4.3 s where packets take 12.9 s.

## Cause

A timeout of the fluid model tried all ports at once.

## Fix

Both models call `Topology::ports_of_next_plane`.

## Test

`recovery::each_timeout_moves_a_qp_by_one_plane` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
