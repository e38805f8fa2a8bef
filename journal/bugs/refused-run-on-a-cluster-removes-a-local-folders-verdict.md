# A run on a cluster was refused only after it had removed a local folder's verdict

## How it showed

An outside check of the queue gave `run --seeds 5 --cluster` a folder with seeds 4 and 5 from a local run. The cluster simulated all five. The command then exited with 2, by when it had removed the report and the verdict, and added three runs.

## Cause

[An earlier fix](run-with-automatic-seeds-cannot-be-repeated-on-a-cluster.md) let the plan accept any result of the same inputs. Only the fetch checked that it was the cluster's own.

## Fix

Before anything is submitted or removed, the command asks the cluster about each planned run that has a folder, including those that automatic seeds may ask for later. The folder must be an intact copy of the cluster's result. So a result that was deleted from the cluster, or a damaged table, is refused at once too.
A summary does not say whether a cluster made it, so the folder alone cannot decide this.

## Test

`a_folder_with_a_result_that_the_cluster_lacks_is_refused_before_anything_is_done` in `cluster/repeats.rs`.

## Cost

Each folder that exists costs one more call, and one more reading of its tables. A run that is deleted while the command runs can still be refused at its end.
