# `--resume` deleted a user's folder called `checkpoints`

## How it showed

An outside trial of the clients found it. A user's file in `checkpoints/` of a finished run was gone after `run --resume`.

## Cause

The folder was removed whole, by its name. A reading of the other removals found the same mistake in three more places. A run in several processes removed `processes/`, a checkpoint replaced any `checkpoints/latest`, and a sweep that discarded a run removed both folders and any `reruns.json`.

## Fix

A blob is removed only if its name is the hash of its contents, and `latest` only if it lists blobs that are there. `processes/` is removed only if it holds nothing but a run's own files. Anything else that is in the way is renamed.

## Test

`resuming_keeps_a_users_files_in_folders_that_a_run_makes_too` and `a_sweep_that_discards_a_run_keeps_…`. The ballast of `a_run_whose_checkpoints_fill_the_disk_…` was a file called `log`, which is now rightly kept, so it is named by its hash.

## Cost

Each blob is read once more before it is removed. A damaged one stays on the disk.
