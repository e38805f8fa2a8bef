# `calibrate` called a latency undetermined because the scenario's was too small

## How it showed

From latencies of 0, a test of 64 KiB was said not to determine them. From 1 µs, the same test was fitted.

## Cause

A parameter counted as determined if doubling it changed a time by 8%, and that was tried only at the scenario's own value.

## Fix

After the fit, each parameter that was left out is doubled for as long as that lowers the error, and is judged again there.

## Test

`calibrate::fit::tests::a_latency_is_found_from_a_start_that_is_too_small_to_have_an_effect` in `validation`.

## Cost

At least two more simulations of a stage for each parameter that is left out.
