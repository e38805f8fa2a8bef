# A large sampled run with packets misjudged its incasts

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A condensed run under `--engine sampled` that was exact gave another answer than `--engine packet` for 5 of 180 incasts, with the same digest.

## Cause

The condenser spared the samples of incasts only if the setting `engine` was `packet`.

## Fix

It spares them unless the recorder is told that its records come from the fluid model or from spans.

## Test

`exact::a_condensed_run_that_goes_on_to_packets_keeps_the_samples_of_its_incasts` in the tests of `fabric-sampled`.
