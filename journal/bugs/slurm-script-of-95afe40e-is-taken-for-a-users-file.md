# The Slurm script of an earlier release was taken for a user's file

## How it showed

An outside trial of the cluster's queue upgraded a cluster of 95afe40e. `cluster up --slurm` refused to replace `slurm/worker.sh`.

## Cause

That release wrote no receipt, and only the whole of the current script was recognised.

## Fix

The script is recognised by its first two lines, which every release shares. A file that is only recognised is moved aside, so an edited one is not lost.

## Test

`slurm::tests::an_earlier_releases_script_may_be_replaced`.
