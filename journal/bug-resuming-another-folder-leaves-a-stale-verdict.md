# Resuming a folder above or below a comparison left its verdict stale

## How it showed

A tester of the simulator's core suspected it from the code. After `run --resume` on a scheme's folder, or on the parent of a comparison, the comparison's `verdict.json` still called the finished run interrupted.

## Cause

Only the reports in the folder that was given were removed and written again.

## Fix

Before a run is resumed, the reports in its own folder, its scheme's and its comparison's are removed too. They are put back if no run can begin. Reports that a user has edited are left alone.

## Test

`resuming_a_folder_above_or_below_a_comparison_leaves_it_no_stale_verdict`, in `crates/cli/tests/cli/resume.rs`.

## Cost

Such a comparison has no report until `report` is run on it.
