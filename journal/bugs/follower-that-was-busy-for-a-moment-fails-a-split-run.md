# A split run failed for its size if one follower was busy for a moment

## How it showed

An outside trial of the fixes to the cluster's queue had a follower give its partition back once. The leader then began alone, and the run failed with "no worker has more".

## Cause

A leader's lack of memory was taken for the run's size, however few followers had come. A worker's claim also kept saying for 5 s that it had no room, which is as long as the leader waits.

## Fix

The leader reports how many workers it had. If others were busy, or one has just left, the attempt ends as `too_few_followers`, which does not count, and the run rests for 2 to 64 s. A claim that has no room for the partition is answered at once, so that the worker can ask again. See [journal 710](../710-the-queues-rules.md).

## Test

`a_split_run_is_too_large_only_if_no_more_followers_can_come`.

## Cost

A split run that its followers cannot hold fails only once the cluster has had nothing else under way for one attempt. Its command says why it waits. The protocol is now 8.
