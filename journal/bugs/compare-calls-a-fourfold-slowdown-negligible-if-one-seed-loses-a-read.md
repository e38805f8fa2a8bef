# `compare` called a fourfold slowdown negligible

It was found by an outside check of verdicts.

## How it showed

Two of ten seeds lost a read on both sides, and the other eight were 3.2 to 6.6 times as slow.

## Cause

Both geometric means were infinite, their difference was NaN, and that counted as a tie. The score of a scheme dropped the metric if any seed had nothing that finished.

## Fix

See [one place that combines seeds](../1910-one-place-combines-seeds.md). The case now gives `beyond_noise`.

## Test

`seeds_that_lose_a_read_on_both_sides_do_not_hide_the_change_in_the_rest`, `unfinished_seeds_are_counted_and_the_others_compared` and `a_scheme_that_is_faster_on_the_seeds_that_finish_ranks_first`.

## Cost

`evidence` has the new value `unfinished`.
