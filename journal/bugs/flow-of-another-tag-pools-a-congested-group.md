# A flow of another tag pooled a congested group with an idle one

## How it showed

An outside trial of the verdicts found it. One flow of 100 bytes raised another tag's throughput from 10 to 68 Gb/s.

## Cause

A flow joined its tag's groups if it met a flow of any tag.

## Fix

Only flows of the same tag count for that tag's groups.

## Test

`dilution::flows_of_other_tags_change_no_figure_of_a_tag`.

## Cost

One more pass over the flows, if they have several tags.
