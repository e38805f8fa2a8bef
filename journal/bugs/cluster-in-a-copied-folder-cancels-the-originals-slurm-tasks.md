# A cluster in a copied folder cancelled the original's Slurm tasks

## How it showed

An outside trial of the operator's tools found it. It came with an earlier fix, and was never released.

## Cause

The files that name a folder's jobs were copied with it.

## Fix

Their names include the folder's inode. A folder that was moved to another file system finds only the tasks of its current token.

## Test

`slurm::tests::a_renamed_folder_keeps_its_tasks_and_a_copy_has_none`.
