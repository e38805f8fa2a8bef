# `runs fetch` took another save of a run for the one that was asked for

## How it showed

An outside check of the operator's tools found it. A run was saved twice with different notes. Fetching the second into the folder of the first exited with 0, and fetched nothing.

## Cause

A folder was taken for a result if it had its summary, which lists neither a user's files nor the reruns.

## Fix

For a saved result, every file of its bundle is compared with the folder's, and a difference is refused. Reruns that were saved since are merged in.

## Test

`a_folder_with_another_save_of_the_same_run_is_not_taken_for_the_one_asked_for`.

## Cost

Fetching a saved result again downloads it again.
