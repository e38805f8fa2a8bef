# A 33rd tag turned a failed fairness into a pass

## How it showed

An outside trial of the verdicts found it. One unrelated flow raised `fairness` from 0.14 to 0.96.

## Cause

Each tag took its own pass over the messages, so only the tags with figures of their own were measured apart.

## Fix

One pass finds the incasts of every tag.

## Test

`dilution::flows_of_other_tags_change_no_figure_of_a_tag`.
