# Advice showed a gain between two different seeds

## How it showed

The page put the unchanged scenario on seed 1 beside the changed one on seed 69, on which the unchanged one passes too.

## Cause

The two columns were each trial's result on all its own seeds. A baseline runs on the first seed, and later candidates on whichever seed last refuted a pass.

## Fix

`best.gain` holds both on the seeds that they share, and the page shows no other column before the changes. If they share none, the search runs the baseline on one of the answer's seeds.

## Test

`an_answer_has_its_changes_and_its_evidence_on_one_sheet_and_can_be_made_again` checks that the two columns have the same seeds, and `a_gain_is_never_shown_between_two_different_seeds` the page without shared seeds.
The search that showed the bug takes 396 runs, so it is no test. Run again, it gave a read p99 of 956 µs before and 690 µs after, both on seed 69.

## Cost

At most one run, within the budget. Advice that an earlier version stored has no `gain`, so a page that is made from it again has no column before the changes.
