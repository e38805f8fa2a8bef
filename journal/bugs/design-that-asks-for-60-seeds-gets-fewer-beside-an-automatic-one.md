# A design that asked for 60 seeds got 5 beside one with automatic seeds

## How it showed

An outside check of the fixes found it. The design was named the cheapest, although it fails on its own seed 54. 265ee6e6 did not have this.

## Cause

The fix that gives designs equally many seeds made them all automatic if any was, and forgot the counts.

## Fix

Each design then begins with its own seeds, and those that pass get as many as any other had.

## Test

`a_design_keeps_its_count_of_seeds_beside_one_with_automatic_seeds`.
