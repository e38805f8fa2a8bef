# Pages called estimates packet simulations

## How it showed

An outside trial of the estimates found it. A fluid report said "simulated packet by packet", and that no packets were lost.

## Cause

Those words were fixed.

## Fix

The pages name the engine, and losses that an estimate did not see are "not known".

## Test

`a_report_on_estimates_names_their_engine_and_does_not_say_that_they_pass_or_fail`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
