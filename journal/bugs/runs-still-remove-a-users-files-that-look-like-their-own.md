# Runs still removed a user's files that looked like their own

## How it showed

An outside trial of the fixes to deletions and upgrades found it. A folder called `messages.parquet`, a `processes/1/nodes` and a `checkpoints/latest` that held a SHA-256 were removed.

## Cause

The first fix checked too little in each case.

## Fix

A table is not a folder. A subprocess's folder has its assignment, or its process id and its log. A list of checkpoints names a blob that is there.

## Test

The two tests `…_keeps_a_users_files_in_folders_that_a_run_makes_too`.

## Cost

None.
