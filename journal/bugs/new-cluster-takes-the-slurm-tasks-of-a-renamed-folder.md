# `cluster down` cancelled the Slurm workers of another cluster

## How it showed

An outside trial of the fixes to the queue found it. That cluster's folder had had the same path before it was renamed.

## Cause

Tasks were also found by the working directory that Slurm had recorded.

## Fix

The folder keeps an empty file for each job name that it has used. Tasks that an earlier release submitted are found only by the current token.

## Test

`a_folders_tasks_are_found_whatever_their_token_was_and_no_others`.
