# A restart of the servers failed every run that waited for the large worker

## How it showed

An outside trial of the fixes to the cluster's queue stopped the only large worker, and restarted the servers one at a time. Four runs failed with "no worker has more".

## Cause

Only a server's memory held the sizes of the workers that had left.

## Fix

Each server keeps the size of the largest worker that it has lately seen in the file `largest-worker`, and gives it in its heartbeat. The file covers a loss of all power, and the heartbeat a server with an empty folder.

## Test

`a_run_waits_for_the_large_worker_although_everything_was_restarted` and `a_server_waits_for_a_larger_worker_that_only_another_has_seen`.

## Cost

If a cluster is started again with smaller workers, a run that fits none waits for 5 minutes before it fails.
