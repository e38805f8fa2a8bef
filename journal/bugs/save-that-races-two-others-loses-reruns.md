# A save that was tried on two servers and raced two others lost reruns

## How it showed

[Journal 704](../704-simultaneous-saves-and-an-empty-first-server.md) suspected it, and a test of the catalog shows it. Two servers take up one save, and only one of them has merged the reruns of a second. A third save has seen only the other try, and replaces both.

## Cause

A record replaces others by the id of their request, which the two tries share.

## Fix

A result does not replace another that has seen more records and has a file that it knows nothing of. Both then count, and a fetch or the next save merges their reruns.

## Test

`a_save_that_has_seen_one_try_of_another_keeps_what_the_other_try_had_merged`.

## Cost

None. Two ledgers that each commit one run, which journal 553 also suspected, lose nothing in the catalog: see `two_ledgers_that_commit_one_run_keep_both_results_until_it_is_deleted`. Neither case was made with real servers.
