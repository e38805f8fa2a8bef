# `--resume` went to an older folder once one was deleted

## How it showed

An outside check of the operator's tools found it. With `results/tiny-1` deleted, the next run took that name. Its `--resume` went to `tiny-2`, and replaced the verdict there.

## Cause

A new folder took the first free number, and `--resume` the highest.

## Fix

A new folder takes a number above the highest.

## Test

`resuming_goes_on_in_the_latest_folder_although_an_earlier_one_was_deleted`.

## Cost

None.
