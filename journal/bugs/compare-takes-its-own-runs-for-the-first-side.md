# `compare` took its own runs for the first side

It was found by an outside check of verdicts.

## How it showed

With `--out study/small`, a second call said that every figure was the same, and `report study` replaced the study's verdict.

## Cause

A folder stood for the latest run anywhere below it.

## Fix

A folder that has runs of its own stands for those. Otherwise the folders that this command writes are left out. `report` also lets a folder's own runs lead. Refusing such an `--out` was the other way, but its first call had always been right.

## Test

`runs_that_compare_keeps_inside_a_side_never_count_for_that_side`.

## Cost

None.
