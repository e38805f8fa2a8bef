# Designs did not say that their figures were estimates

## How it showed

An outside trial of the estimates found it. A fluid comparison of designs gave neither the engine nor an interval, and said "It may pass too" when nothing
passed.

## Cause

Only a design that passed got the note on its engine.

## Fix

Every design gets that note, and each cell has its interval. If a design is unsure, another is only "known to" be the cheapest that passes.

## Test

`a_report_on_estimates_names_their_engine_and_does_not_say_that_they_pass_or_fail`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
