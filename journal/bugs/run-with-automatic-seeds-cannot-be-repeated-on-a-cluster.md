# A run with automatic seeds could not be repeated on a cluster

## How it showed

An outside check of the clients interrupted `run starter --cluster --out DIR` in its second round of seeds. The command said "repeat it". Repeated, it asked for `--resume`, which `--cluster` forbids.

## Cause

Each round is fetched before the next is submitted, and the plan refused every run folder that existed. A command that was ended during its only fetch, and `compare --cluster`, met the same refusal.

## Fix

On a cluster, the plan accepts a folder that has a result of the same inputs and build. The fetch already checked that such a folder has the cluster's very result. Any other folder is refused without the advice to resume.

## Test

`a_command_goes_on_in_a_folder_that_has_some_of_its_results_and_in_no_other` in `cluster/repeats.rs`.

## Cost

A folder with a local result of the same inputs is refused only when the cluster's run has ended. It is left as it is. That refusal came too late, which was [a bug of its own](refused-run-on-a-cluster-removes-a-local-folders-verdict.md).
