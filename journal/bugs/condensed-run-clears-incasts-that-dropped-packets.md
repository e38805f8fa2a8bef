# A condensed run cleared incasts that had dropped packets

## How it showed

Found by an outside trial of the packet engine. Five reads each overflowed a lossy queue. The full run said that senders were too late in all five, and the condensed run that four needed no pause.

## Cause

Drops beyond the budget had no rows, and an incast without rows of drops was taken to have none. Thinned samples and paths likewise gave incasts the wrong pauses.

## Fix

The run keeps [totals of the losses](../610-totals-of-losses.md), which give each incast its first drop and trim. It also spares the samples and paths by which incasts are judged. In an earlier folder, an incast whose drops are not recorded has the answer `unknown`.

## Test

The command's `drops_without_rows_count_in_incasts_counters_and_explanations`, `drops_that_an_earlier_version_left_out_are_given_no_totals` and `commands_answer_alike_on_both_forms_of_random_scenarios_with_faults`.
