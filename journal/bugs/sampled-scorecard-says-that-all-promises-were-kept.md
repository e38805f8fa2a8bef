# A sampled scorecard said that all promises were kept

## How it showed

An outside trial of the estimates found it. The scorecard had a plain "kept" in every cell, where `check` said that the runs had too few packets to tell.

## Cause

It looked only for violations.

## Fix

It says "kept where packets were simulated".

## Test

`the_scorecard_of_a_sampled_run_says_where_the_promises_were_checked`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
