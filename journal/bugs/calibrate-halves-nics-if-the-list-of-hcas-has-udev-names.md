# `calibrate` did not count NICs with names such as `rocep24s0`

## How it showed

An outside check of the fixes found it. A test on one of two healthy NICs gave `nic.efficiency` = 0.495.

## Cause

A list in `NCCL_IB_HCA` was counted only if every name ended as `mlx5_0` does.

## Fix

A list after `=` is always counted, and so are names that end in a slot or a function. A list that excludes NICs still cannot be counted.

## Test

`no_rate_is_fitted_to_a_test_that_cannot_be_repeated`.
