# Lists and plots showed unsure as a miss, and estimates as exact

## How it showed

A fluid run with one miss and two unsure marks was a red "meets 0 of 3". A sweep drew unsure points hollow, like misses. Lists, first pages and `--json` gave estimates without their engine or interval, and a sampled report drew the fluid model's queues without saying so.

## Cause

Each table worded its own figures and counts from bare numbers.

## Fix

`ShownFigure` and `MarkCounts` word them for the terminal and all pages. Each section of a report that is drawn from the tables says when those are the fluid model's.

## Test

`no_list_ranking_or_plot_counts_an_unsure_mark_as_a_miss_or_hides_the_engine`, `json_has_the_engine_and_the_interval_of_each_estimate` and `what_a_sampled_report_draws_from_the_fluid_model_says_so_and_each_victims_share_is_named`, in `crates/cli/tests/cli/verdicts/wording.rs`.

## Cost

None.
