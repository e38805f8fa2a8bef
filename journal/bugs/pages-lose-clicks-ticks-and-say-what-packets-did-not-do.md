# Four faults of the pages

It was found by a check in a browser.

## How it showed

A list lost its focus and some clicks at each renewal. Going back lost the ticks. "Report" was offered for runs that cannot share one. A fluid report spoke of packets, and a sampled one denied corrections that it showed.

## Cause

A list was replaced whole, the ticks were cleared on leaving, and the words did not look at the engine.

## Fix

A renewal changes only the nodes that differ, and never makes one run's row into another's. The history keeps the ticks. The button and the words depend on the runs. Still open: `serve` does not list `compare.html`, a sweep without requirements has an empty verdict, and a cluster's pages do not say what a sweep varies.

## Test

`a_list_keeps_the_readers_focus_while_it_is_renewed_and_the_ticks_after_going_back` and `a_report_says_that_packets_had_a_part_only_where_they_had`.

## Cost

None.
