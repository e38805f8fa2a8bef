# `advise --survive link` dropped the cuts at the longest reads

## How it showed

An outside trial of the fixes to verdicts found it. With four loads under a percentile, it confirmed an answer that such a cut fails.

## Cause

The fix for percentiles gave their early cuts the four places of the others.

## Fix

Early cuts have four places of their own, and the budget allows for as many as the runs have.

## Test

`early_cuts_take_no_place_of_those_at_the_longest_reads`.
