# `calibrate` forgot a listed variable after the first table

It was found by an outside check of [the fix for repeated tests](calibrate-fits-a-repeated-test-that-it-left-out-the-first-time.md).

## How it showed

A log listed `NCCL_IB_HCA=mlx5_0` before two tests, and the second gave `nic.efficiency = 0.49`. It took a label such as `NCCL_BUFFSIZE=8388608` before that test, or a listing with a launcher's prefix, from `export -p`, or with two variables on a line.

## Cause

Only a line with one bare assignment counted as a listing for later tables, and any such line replaced all the earlier ones.

## Fix

Any line that only shows variables counts, behind any label. It says nothing of the variables that it lacks, unless it follows a command such as `env | grep NCCL`.

## Test

`a_listed_variable_holds_for_later_tables_until_the_log_shows_that_it_is_gone` in `crates/cli/tests/cli/calibration.rs`.

## Cost

If a second listing lacks a variable and the log does not show the command that printed it, the later tests may still have that variable. They are left out, with a note, if it changes their path.
