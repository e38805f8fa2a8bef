# A small worker ended an attempt that it had not joined

## How it showed

`a_worker_that_cannot_hold_its_partition_of_a_partial_gang_is_not_sent_it_again` failed once under load, with a second attempt that ended as `Crowded`.

## Cause

A worker that has lacked memory in a partial gang is sent to the next one too, since that may be larger. It tells the leader, which turns it away if not.
But its process was measured while it waited for that answer. An idle process has over the test's 10 MB, so a wait of 50 ms was enough for the worker to end the leader's attempt. The failed run's logs were not kept, so this cause comes from reading, and the new test shows the same fault.

## Fix

A follower's memory counts only once it has joined its gang. A worker that has lacked memory in a full gang tells the leader too, since a claim that it made before that may still send it there.

## Test

`a_small_worker_does_not_end_an_attempt_whose_gang_it_has_yet_to_join`.
