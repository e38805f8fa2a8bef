# A deletion took a result that was made after a rollback of memory and clocks

## How it showed

A review of the fixes after c35146c9 suspected it. A run was queued at a snapshot, and was then finished and deleted. The servers went back to the snapshot with their memory and clocks, and saved the run again. A later disk then brought the deletion, which took that result.

## Cause

A deletion takes an unseen result of a submission that it has answered, unless the clocks call it later. A worker that is rolled back too also gives its result the very id that the deletion has seen.

## Fix

A server whose catalog has such a result, and none that the deletion has seen, gives it a new record before it stores the deletion. Servers that have just started wait briefly to find the result in most stores. A commit's id depends on its files. [Journal 640](../640-the-leads-and-admitted-limits-of-the-servers.md) has the other options, and the case that is left.

## Test

`a_running_server_keeps_a_result_that_was_made_after_a_rollback_with_memory_and_clocks` in `crates/cluster/src/catalog/tests.rs`.
