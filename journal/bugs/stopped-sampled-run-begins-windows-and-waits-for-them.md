# A stopped sampled run began its windows, and waited for them

## How it showed

An outside check of the queue found it at commit 265ee6e6. A worker took 33 s to stop a run of `hall-512` in its fluid pass, and 118 s for `hall-16k`.

## Cause

The end of a stopped pass opened the windows to the leader, and nothing could interrupt a window on the leader's own cores.

## Fix

A leader that has been told to stop begins no window, and those under way end as soon as the run needs no more. A process that has yet to simulate anything is ended at once, since it has nothing to store.

## Test

`a_window_on_the_leaders_own_cores_ends_when_the_run_needs_no_more` in `gang/windows/leader.rs`. In the script, the worker stops after 0.7 s.

## Cost

None. The results of those windows were dropped anyway.
