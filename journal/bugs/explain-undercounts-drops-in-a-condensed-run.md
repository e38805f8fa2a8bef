# `explain` undercounted the drops of a condensed run

## How it showed

Found by an outside trial of the packet engine. It said that the fabric dropped 10 packets between the hosts of a read, where the full run said 2,161.

## Cause

Five places counted the stored rows of `drops`. The count of undelivered messages left out the failed slices without rows too.

## Fix

They count [totals of the losses](../610-totals-of-losses.md), each of which lies wholly inside or outside a read. A count that the totals do not settle is given as "at least", and `explain --message` then simulates the run again. Reordering is not inferred from thinned paths.

## Test

The command's `drops_without_rows_count_in_incasts_counters_and_explanations`, `drops_that_an_earlier_version_left_out_are_given_no_totals` and `commands_answer_alike_on_both_forms_of_random_scenarios_with_faults`.
