# A sweep deleted a user's files by their names

## How it showed

An outside trial of the clients found it. A sweep that did a run again removed the user's notes in `checkpoints/`, `processes/` and `reruns.json`.

## Cause

`is_made_by_run` went by the name alone.

## Fix

It is fixed with [the same mistake in `--resume`](resume-deletes-a-users-folder-called-checkpoints.md).

## Test

`a_sweep_that_discards_a_run_keeps_a_users_files_in_folders_that_a_run_makes_too`.

## Cost

None.
