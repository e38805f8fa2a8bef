# `advise` said that no change is needed after buying the one listed value

## How it showed

An outside trial of verdicts and advice found it. With `--vary topology.rate=400Gbps`, a scenario of 100 Gb/s that fails was said to pass as it is.

## Cause

A single value pins its key in the baseline, and the headline knew only changes and roundings.

## Fix

`best.pinned` has the pinned values that differ from the scenario's, and the headline names them.

## Test

`the_answer_names_a_pinned_value_that_the_scenario_does_not_have`, in `crates/cli/tests/cli/advice/choices.rs`.

## Cost

None.
