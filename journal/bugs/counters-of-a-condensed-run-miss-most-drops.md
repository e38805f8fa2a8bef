# The counters of a condensed run missed most drops

## How it showed

Found by an outside trial of the packet engine. `export RUN counters` and the report gave 64 drops for a run with 8,325.

## Cause

`Counters::of` counted the stored rows of `drops` as if they were all.

## Fix

The run keeps [totals of the losses](../610-totals-of-losses.md). The type of `drops` and `trims` gives no access to their rows alone. For an earlier folder the report says "at least", and the export exits with 3.

## Test

The command's `drops_without_rows_count_in_incasts_counters_and_explanations`, `drops_that_an_earlier_version_left_out_are_given_no_totals` and `commands_answer_alike_on_both_forms_of_random_scenarios_with_faults`.
