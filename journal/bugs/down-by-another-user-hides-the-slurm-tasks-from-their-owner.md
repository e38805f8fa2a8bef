# `cluster down` by another user hid the Slurm tasks from their owner

## How it showed

An outside trial of the operator's tools found it. Root's `down` cancelled nothing, and the owner's then cancelled nothing either.

## Cause

Only the caller's tasks were listed. Finding none, `down` removed the script, without which Slurm is not asked.

## Fix

The tasks of the owners of the script and of its folder are listed too. Only the script's owner removes it.

## Test

`cluster::slurm::root_cancels_the_tasks_of_the_folders_owner`.
