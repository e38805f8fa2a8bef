# `runs fetch ID...` fetched nothing if one of the runs was deleted

## How it showed

An outside trial of the fixes to the cluster's queue deleted one of three runs, and fetched all three by their ids. It got none, and exit code 2.

## Cause

The command stopped at the first id that the cluster did not know.

## Fix

It names each such id, fetches the rest, and exits with 3.

## Test

`a_fetch_goes_on_past_a_deleted_run_and_leaves_each_other_where_it_is`.

## Cost

A mistyped id also gives exit code 3, and no longer 2.
