# Searches and sweeps destroyed a user's files in `--out`

## How it showed

`advise --out .` replaced the user's `input-1.csv` with a copy of `input-2.csv`. Every sweep and search deleted a folder called `cancel`, and `sweep
--detach` emptied a file called `log`.

## Cause

Nothing checked whose files these were.

## Fix

Every such write now goes through `Outputs` in the crate `durable`. It keeps a hash of each file that it writes in the folder's hidden
`.fabric-bench-outputs`, and replaces a file only if the same command wrote those very bytes and the file is no input. That covers the copies of
inputs, the tables, the pages, the answers and `verdicts.json`. A copy that two commands share has a hash from each, and neither may then replace it.
A user's file that happens to hold the right bytes is used, and stays the user's.

`state.json` changes many times a second, so it is recognised by its form. The other two files are now called `.fabric-bench-cancel` and
`.fabric-bench-log`, and no folder is removed.

## Test

In `own_files`: `a_folder_is_refused_if_a_file_of_the_users_has_the_name_of_an_output`, `sweeps_and_searches_leave_a_users_cancel_and_log_alone`,
`one_search_does_not_replace_the_flows_that_the_answer_of_another_names` and `a_users_file_that_serves_as_a_copy_stays_the_users`. The tests failed
with the build of 95afe40e.

## Cost

The folder of an earlier build's sweep is refused as `--out`, unless its tables are moved. This build cannot cancel a sweep that an earlier build is
still running.
