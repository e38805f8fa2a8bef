# `cluster down` missed its Slurm tasks after the token was changed

## How it showed

An outside trial of the cluster's queue changed the token and restarted a cluster. `down` cancelled none of its four tasks, and `up` submitted four more.

## Cause

Tasks were found only by their job's name, which comes from the token.

## Fix

A task is also the folder's if its name begins with `fabric-` and its working directory is the folder's `slurm/`. That needs no stored list, so it finds the tasks of earlier releases too.

## Test

`slurm::tests::a_folders_tasks_are_found_whatever_their_token_was_and_no_others`.
