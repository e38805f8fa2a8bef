# The test of a partial fetch raced with its run

## How it showed

`a_fetch_removes_the_verdict_that_lacks_its_runs_and_records_the_runs_that_it_lacks` failed once on a busy machine, because the fetch found all three runs.

## Cause

The test asked for a split run on two workers, in a cluster of one, and took it to stay queued. Such a run starts at once on the one worker, and ends in half a second. The test passed only while its fetch came sooner.

## Fix

The test kills the worker before it asks for the third run. Its assertions are the same.
