# `calibrate` left out a test for a variable that the log had unset

It was found by an outside check of [the fix for repeated tests](calibrate-fits-a-repeated-test-that-it-left-out-the-first-time.md), which caused it.

## How it showed

A log listed `NCCL_IB_HCA=mlx5_0`, ran a test, unset the variable, and ran the test again. The second was left out too, so NICs that reached 73% stayed at 100%.

## Cause

A listed variable was forgotten only at the next listing.

## Fix

The listed variables are brought up to date line by line, and `unset` takes its names out.

## Test

`a_listed_variable_holds_for_later_tables_until_the_log_shows_that_it_is_gone` in `crates/cli/tests/cli/calibration.rs`.

## Cost

None.
