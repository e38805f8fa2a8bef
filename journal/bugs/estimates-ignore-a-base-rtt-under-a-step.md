# Estimates were sure although `nic.base_rtt` was under a step

## How it showed

We found it while trying a lead. With 100 ns under HPCC, an all-to-all got 1.34 ms for 2.7 ms, and both engines were sure.

## Cause

The setting was classed as modelled at any value, although it can make windows and periods far smaller than a step.

## Fix

A value under a step is a gap, if the scheme goes by its ACKs.

## Test

`contradictions::a_congestion_window_can_be_smaller_than_a_step_resolves` in the tests of `fabric-sampled`.
