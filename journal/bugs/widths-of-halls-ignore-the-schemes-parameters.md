# The widths of halls ignored the scheme's parameters

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. With `clamp_target = true`, 9 of 20 sampled intervals missed three packet runs, and a job with 2.8 GB/s surely passed a limit of 5.

## Cause

The narrow widths were chosen by the name of the scheme and the number of hosts, and they turned off all allowance for luck. No validation had changed a parameter.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md). A parameter that [validation has not had](../1732-what-was-never-validated.md) leaves every figure open, and is named.

## Test

`inputs::an_input_that_validation_has_not_had_leaves_every_figure_open_and_is_named` in the tests of `fabric-sampled`.
