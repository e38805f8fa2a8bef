# A load that never ran passed a limit on its time paused

## How it showed

A variant that gave up during an outage delivered none of its 240 messages. It was never paused, so it met `training.paused_share`, and the verdict
said to choose it.

## Cause

The share of time paused was the only figure of a load that took no notice of what never finished, and "Choose" did not look at undelivered messages.

## Fix

The figure stays, but its source says that the load never finished. `Metrics::meets` then fails the requirement, for the verdict, the searches, a
sweep's table and the web pages alike. The miss counts as infinitely large, and its cause is that of the undelivered messages. The verdict does not
say "Choose" of a scheme that lost more messages than a ranked rival.

## Test

`a_load_that_never_finished_does_not_pass_a_limit_on_its_time_paused`, in `crates/cli/tests/cli/verdicts.rs`, failed without the fix. So did
`a_scheme_is_not_chosen_over_one_that_delivered_what_it_lost`, in the tests of the report. The bug's script passes.

## Cost

A plain `paused_share` requirement now fails in any run that loses a message, as a limit on a time does.
