# A plug-in's range that began below zero could not be tuned or swept

## How it showed

An outside trial of the clients found it. `tune` refused a law with the search range `-1..1`, and `sweep` refused `-1..1:3`.

## Cause

An item was a range only if it began with a digit. The rounding of steps and the readers of quantities also took every end to be positive.

## Fix

A range may begin with a sign or a point, and its ends may be negative numbers or quantities. Rounding goes by magnitude. A range of rates that is scaled for faster links is cut at the parameter's own limits.

## Test

`a_range_may_lie_below_zero` and `scaled_rates_stay_within_what_is_allowed` in `crates/study/src/values.rs`, and `whatever_a_law_declares_is_read_back_swept_and_tuned` in `crates/cli/tests/cli/plugins.rs`.
