# An oversized file in a run folder was read whole

## How it showed

An outside trial of bad input and limits found it. A `summary.json` with 3 GiB of holes took as much memory.

## Cause

`read_plain`, the receipts and the pages read to the end without a limit.

## Fix

`read_plain` refuses a file of over 1 GiB by its size, and the pages and notes are read through it. A file of receipts of over 64 MiB is passed over, and new receipts go into the next one.

## Test

`an_oversized_file_in_a_runs_folder_is_not_read`.
