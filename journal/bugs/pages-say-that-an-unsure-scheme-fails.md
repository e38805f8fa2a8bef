# Pages said that an unsure scheme fails

## How it showed

An outside trial of the estimates found it. An unsure leader was tagged "best, but fails", and an unsure stress test "no longer passes".

## Cause

The tag and the sentences knew only a pass and a failure.

## Fix

The tag follows the grade, and the sentences of all searches come from one function that follows the marks.

## Test

`a_report_on_estimates_names_their_engine_and_does_not_say_that_they_pass_or_fail`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
