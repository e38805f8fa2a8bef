# `calibrate` fitted the repetition of a test that it had left out

It was found by an outside check of the fixes to calibration.

## How it showed

A loop ran one test twice on one of two NICs. The first table was left out, and the second gave `nic.efficiency = 0.49`. Variables that `env` had printed reached only the first table too.

## Cause

For a table without a command of its own, the earlier command's variables became unknown, and lost their values. Only an unknown `NCCL_ALGO` or `NCCL_PROTO` left a test out.

## Fix

A test keeps the values with which it may have run: those of the command before, and those of the last listing. If one of them changes the path, the test is left out.
Leaving out every test with an unknown `NCCL_IB_HCA` would have been simpler, but `-x NCCL_IB_HCA` without a value is common in healthy logs. Those keep their note.

## Test

`no_rate_is_fitted_to_a_later_table_that_may_have_run_on_too_few_nics`.

## Cost

A later table that really ran without such a variable is left out too, unless it has its own command or listing.
