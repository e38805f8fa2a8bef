# A headline stated overlapping estimates as a difference

## How it showed

A sampled verdict called one scheme "57% worse on read p99" although the intervals overlapped. Packets gave 8%. Kestrel's headline had 6.77 ms beside a table with "FAIL 7.23 ms", and neither said how it combined seeds.

## Cause

The intervals of estimates took back only `is_sure`. Sentences on fewer than three seeds, the gain in the price of first place, and "on each seed" did not ask for that.

## Fix

A gap records whether it is within the error of its estimates, and `Gap::is_difference` is the one test of whether it may be stated. The price names its geometric means, gives no ratio of estimates, and adds the worst seed if that fails. A sweep's best point is put to the same test. See [journal 930](../930-one-wording-for-figures-marks-and-differences.md).

## Test

`no_sentence_or_table_makes_a_difference_of_intervals_that_overlap` and `a_price_says_how_it_combines_seeds_and_states_no_gain_that_may_be_luck` in the verdict's tests, and `the_best_point_is_not_set_apart_from_one_that_wins_on_other_seeds` in the report's.

## Cost

Some calls between estimates are `too_close` where they were `unsure`.
