# Unsure runs were marked as passing or failing

## How it showed

An outside trial of the estimates found it. A sweep's page, `serve` and `scope.runs[].met` gave a pass or a failure for runs that the terminal called unsure.

## Cause

Each compared the bare estimate with the limit.

## Fix

`Metrics::mark` makes every mark. See [journal 540](../540-one-rule-for-passing.md).

## Test

`a_report_on_estimates_names_their_engine_and_does_not_say_that_they_pass_or_fail`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
