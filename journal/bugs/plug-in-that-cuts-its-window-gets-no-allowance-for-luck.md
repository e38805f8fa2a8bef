# A plug-in that cut its window got no allowance for luck

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A ring surely passed at 11.9 GB/s where packets have 7 to 7.8.

## Cause

The allowance for the luck of marks looks only at the rate after two CNPs.

## Fix

No plug-in [has been validated](../1732-what-was-never-validated.md), so none gets a sure mark from an estimate.

## Test

`inputs::an_input_that_validation_has_not_had_leaves_every_figure_open_and_is_named` in the tests of `fabric-sampled` shows the rule, and `plugins::no_estimate_of_a_law_is_sure` in those of the command shows it for a plug-in.
