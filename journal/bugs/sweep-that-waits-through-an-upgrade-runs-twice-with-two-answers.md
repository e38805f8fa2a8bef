# A sweep that waited through an upgrade ran twice, with two answers

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. An all-reduce that 8e71031c had queued took 264 µs and passed in `sweeps attach`. The same command took 436 µs and failed, and was simulated again.

## Cause

The servers submitted the earlier resolved text again. A resolved scenario that lacks a key implies the value that repeats the earlier run, here NCCL's simplified tuner.

## Fix

The servers resolve each scenario again without the implied values. The runs then have the keys of the new command. See [Journal 1703](../1703-three-rules-for-upgrades.md).

## Test

`a_queued_sweep_is_done_once_and_as_this_builds_command_would_do_it`, on stores of 8e71031c and 265ee6e6.

## Cost

Each server loads every queued scenario once after an upgrade. A sweep whose jobs have over 256 MB of input files is not carried over, and its runs fail with a reason.
