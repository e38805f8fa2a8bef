# A third variant let the one that gives up win

## How it showed

A tester who tried to break [the fix for slices that are split over QPs](bug-splitting-slices-over-qps-counts-as-losing-more.md) found it. Two variants differed only in `give_up_after`.
The impatient one lost 2,384 messages and the patient one 906, so the patient one won. With a third variant that split its slices over four QPs, the impatient one won, because the traffic that it had abandoned no longer slowed a read.
A sweep and `tune` picked the impatient setting too.

## Cause

That fix counted a failed iteration as one message, however much of it was lost, and did so for all variants as soon as any two differed in their cut.

## Fix

Between different cuts, a failed iteration now counts as the share of its bytes that was lost, to a thousandth. The flags of LL and LL128 are in both terms of that share.
Messages differ in size, so shares alone could still reverse an order. A variant therefore also stays behind every one with the same cut that lost fewer messages, and their scores differ by their messages.
That second rule was tried alone first, and `tune` still picked a candidate that both gave up and had another cut.

## Test

In `crates/cli/tests/cli/verdicts.rs`: `a_third_variant_with_another_cut_does_not_let_the_one_that_gives_up_win`, `giving_up_on_more_of_an_iteration_with_another_cut_is_losing_more` and
`points_with_another_cut_do_not_let_a_sweep_or_tune_pick_one_that_gives_up`.

## Cost

Between different cuts, a thousandth more of an iteration is enough to rank behind, as one more message is between equal cuts. The `pieces` of a figure's source have `excess` and `excess_under` in place of `further` and `also_under`. No digest changes.
