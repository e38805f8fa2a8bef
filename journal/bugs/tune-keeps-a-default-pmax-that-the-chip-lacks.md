# `tune` kept a default Pmax that a Tomahawk lacks

## How it showed

Journal 553 listed it. On a Tomahawk, the defaults and every candidate that left Pmax alone ran with 20%, which the chip cannot mark with.

## Cause

Only the values of the axis were moved to the chip's steps.

## Fix

If Pmax is searched, the search starts from the nearest step. A pinned Pmax stays, and so do values that differ between speeds.

## Test

`no_run_of_a_tuning_has_a_pmax_that_the_chip_lacks`.

## Cost

None.
