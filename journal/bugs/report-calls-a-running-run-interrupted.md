# A report called a run interrupted while it was running

## How it showed

`report` and `explain` said that a run had been interrupted, and it then finished.

## Cause

A summary says `interrupted` from the start, and only `serve` looked at the lock on the run's progress file.

## Fix

Opening a run looks at that lock, so every reader knows, and `check` takes its words from the same place as `report`. The folder's own lock is not tried, because holding it for an instant could refuse a `--resume`. Sentences that cannot know are worded to be true of both.

## Test

`a_report_tells_a_run_that_is_under_way_from_one_that_was_killed` in the command's tests.
