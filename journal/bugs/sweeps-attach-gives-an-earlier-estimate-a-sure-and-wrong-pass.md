# `sweeps attach` gave an earlier estimate a sure and wrong pass

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. A fluid sweep of 8e71031c passed at 255 µs in a table that the new program wrote, where packets take 427 µs and fail. `sweep --watch` and Python did the same for a local sweep.

## Cause

Figures that are stored apart from a run keep the intervals that the earlier build gave them. Only measuring a folder asked which build had made it.

## Fix

A `MeasuredRun` of another build loses the bounds of its estimates whenever it is read. Stored tables and answers have their marks made unsure as they are read. See [Journal 1703](../1703-three-rules-for-upgrades.md).

## Test

`an_attached_sweep_of_an_earlier_releases_estimates_has_no_sure_mark`, `a_local_sweep_of_an_earlier_release_shows_no_sure_mark_and_is_kept_when_it_is_repeated` and Python's `test_no_mark_is_sure_in_a_sweep_of_an_earlier_releases_estimates`.

## Cost

Python does not show the page of such results, and `report` does not make the page of such advice. A table that was copied without its hidden receipts counts as another build's.
