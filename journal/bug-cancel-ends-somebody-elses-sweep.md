# `--cancel` ended an earlier sweep of the folder that had become somebody else's

## How it showed

A reviewer left a sweep in a cluster's queue, ended it with `sweeps cancel`, and gave the folder another sweep. A second user then submitted the first sweep from a folder of their own.
`sweep --cancel` in the first folder cancelled both sweeps. So it did if the second user had submitted that sweep first, and the folder's command had only attached to it.
No result was lost, but runs were cancelled that another user was waiting for.

If the earlier sweep had been deleted with `runs delete --sweep`, its hidden file was never removed.

## Cause

Equal sweeps are one sweep on a cluster. [`--cancel` cancelled every batch that had a hidden file in the folder](bug-cancel-misses-the-sweep-before-an-unanswered-command.md), whoever owned it. A cancelled sweep
also kept its first owner when somebody else took it up. The cluster's answer that a sweep was deleted was taken for a failure to reach it, which gives a warning and keeps the file.

## Fix

`--cancel` leaves an earlier batch of another owner in the queue, and warns. Whoever takes up a cancelled sweep becomes its owner. A deleted sweep counts as ended.

## Test

In `cluster::results`, `cancelling_leaves_an_earlier_sweep_of_the_folder_that_somebody_else_is_waiting_for` and `cancelling_does_not_warn_of_an_earlier_sweep_that_was_deleted` fail without the fix.

## Cost

Somebody who tidies another user's folder must end its earlier sweeps with `sweeps cancel`. A sweep that is cancelled by its owner, or as a folder's latest command, still ends for all who have attached to it.
