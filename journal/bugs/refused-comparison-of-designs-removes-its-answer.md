# A refused comparison of designs removed its answer

## How it showed

An outside trial of verdicts and advice found it. An edited report of the second design was refused only after the answer was removed and the first design was
run.

## Cause

Reports were checked when runs began.

## Fix

They are checked when the plan is made too.

## Test

`an_edited_report_of_one_design_is_refused_before_anything_changes`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
