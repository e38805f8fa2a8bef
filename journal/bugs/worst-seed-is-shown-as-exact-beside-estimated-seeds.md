# The worst seed was shown as exact beside estimated seeds

It was found by an outside check of verdicts.

## How it showed

It gave an exact 1.16 ms, where packets have 1.25 ms.

## Cause

The worst seed was picked by its figure, and only its interval was kept.

## Fix

Each end of the interval is the worst such end of any seed. The case gives 1.16 to 1.96 ms. The room that `advise` counts as sure follows from the same interval.

## Test

`the_interval_of_the_worst_figure_holds_the_worst_of_any_figures_within_the_seeds_intervals`.

## Cost

More figures bear the sign of an estimate.
