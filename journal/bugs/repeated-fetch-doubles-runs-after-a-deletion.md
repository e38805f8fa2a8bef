# A repeated fetch made a second copy of a run, after another was deleted

## How it showed

An outside trial of the fixes to the cluster's queue fetched a sweep of two values, deleted one run, and repeated the fetch. The folder then had the other run twice.

## Cause

The layout depended on which other runs were listed.

## Fix

A result that is already in the folder, under either layout, stays where it is.

## Test

`a_fetch_goes_on_past_a_deleted_run_and_leaves_each_other_where_it_is`.
