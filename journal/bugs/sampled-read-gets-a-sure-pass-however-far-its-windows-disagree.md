# A sampled read time got a sure pass, however far its windows disagreed

## How it showed

An outside check of the fixes found it. A median of 52 to 89 µs surely passed a limit of 400 µs, where packets give 670 to 980 µs. 265ee6e6 was unsure, and went on to packets.

## Cause

A figure that packets have not tested takes the fluid engine's row of the widths. When those were fitted anew, the weight of the spread became 0 in every such row.

## Fix

The interval of an untested figure also holds the one that it would have if it were tested. A floor on the fitted weight would have needed a new fit, and would widen fluid runs too. What this costs in decided marks was not measured.

## Test

`windows_that_disagree_leave_an_untested_figure_unsure`.
