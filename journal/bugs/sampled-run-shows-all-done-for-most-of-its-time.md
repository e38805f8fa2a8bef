# A sampled run showed all done for most of its time

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A run of 70 s said "99% done, about 1 s left" from its eighteenth second on.

## Cause

The window from the start of the run, which an unsure mark on a few reads gets, had no part of the share.

## Fix

When such a window is chosen, the share goes back to what is done of all the work that is then known. Until that is decided, it stays at or under 97%. Leaving room for it in every run would make most runs end at half.

## Test

`runs::the_share_done_allows_for_a_window_from_the_start` in the tests of `fabric-sampled`.
