# The export of a fluid run left out messages in silence

## How it showed

An outside trial of the estimates found it. `export` simulated the run again, printed 96 of 768 rows, and exited with 0.

## Cause

Only runs with windows were known to lack single slices.

## Fix

Every estimate is treated so.

## Test

`engines::the_export_of_a_fluid_run_says_that_its_slices_have_no_rows` in the command's tests.

## Cost

Such an export now exits with 3, unless it has `--stored`.
