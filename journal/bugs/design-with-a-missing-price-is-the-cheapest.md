# A design was called the cheapest because its bill left out more

## How it showed

An outside trial of the verdict found it. A design with two more switches cost 11,562 against 40,397, because it gave watts only for its NICs. No note said so.

The same mistake was in three more places:

- A part that only one design had, such as the optics that replace copper, counted as free if it had no price or no watts.
- `advise` gave optical uplinks the price 0 if only the copper that they replaced had a price.
- `sweep` and `describe` gave costs without saying that parts were left out.

## Cause

Designs were checked only for the prices of the parts that both had. Nothing recorded what a bill left out.

## Fix

A bill lists the prices and watts that its sums lack. Designs are refused unless those lists agree, and `advise` takes no price from a bill that lacks more than the scenario's own. `run`, `sweep` and `describe` print the list.

## Test

`designs_that_cannot_be_compared_are_refused_before_any_run`, `a_part_that_only_one_design_has_needs_its_figures`, `advice_does_not_call_a_purchase_free_because_its_parts_have_no_price` and `every_command_says_what_its_totals_leave_out`.

## Cost

Some comparisons that used to run are refused until the figure is given. It may be 0.
