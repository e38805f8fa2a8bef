# Two followers that could not reach each other failed a split run

## How it showed

An outside review of the queue suspected it. A trial in network namespaces cut two of three workers off from each other. Seven of eight split runs failed after six attempts.

## Cause

Both followers reached the leader, so both joined every attempt. Each failure to connect counted as a lost worker.

## Fix

If the members cannot all connect, the leader gathers again with one follower fewer, in the same attempt. A follower calls its leader last, so the leader always learns of a failure.

## Test

`a_split_run_goes_on_with_fewer_followers_if_they_cannot_reach_each_other`.

## Cost

Each round takes about 10 s. The leader does not know whom to leave out, so it may end with fewer followers than could have worked together.
