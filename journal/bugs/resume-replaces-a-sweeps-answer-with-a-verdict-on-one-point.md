# `run --resume` replaced a sweep's answer with a verdict on one point

## How it showed

A later outside trial of gates and folders found it. The page then said that the requirements are not met, beside a table in which a point meets them.

## Cause

Only `report` refused a sweep's folder.

## Fix

Resuming refuses it too, and says to repeat the sweep.

## Test

`resuming_the_folder_of_a_sweep_leaves_its_answer`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
