# A worker that knew only a full server held its runs

## How it showed

It was a known issue, left by [an earlier fix](one-full-server-leaves-a-worker-idle.md). It got runs and could not save them, although two other servers had room.

## Cause

A worker kept to the servers of its file until the list of servers changed.

## Fix

Once a server refuses its result or its last checkpoint, a worker adds the other servers of the cluster's list to its own. It does not do so from the start, since a file may name proxies.

## Test

`a_worker_whose_file_names_only_a_full_server_saves_its_results_on_the_others` in `cluster/small_disks.rs`.

## Cost

Such a worker may then call servers that its file has left out.
