# A lone flow hid a flow that another tag congests

## How it showed

An outside trial of the fixes found it. It came with one of them, and was never released. Its throughput rose from 11 to 78 Gb/s.

## Cause

Only meetings within a tag made a closed group, so a victim of another tag counted as lone.

## Fix

Groups are closed in three rounds: flows that meet their own tag, flows that meet any, and the rest.

## Test

`dilution::flows_of_other_tags_change_no_figure_of_a_tag`.
