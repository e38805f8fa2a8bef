# Stopping a follower counted as a lost worker

## How it showed

An outside check of the queue found it at commit 265ee6e6. Six clean stops of a split run's followers, 6 s apart, failed the run and removed its checkpoints.

## Cause

A stopping worker killed every process that had no checkpoints of its own, and the leader saw a lost machine.

## Fix

A follower keeps the connection by which it joined, and asks on it for the run to be handed on. It serves until the leader has stored a checkpoint. If its worker can wait no longer, that tells the servers before it ends the process, so the attempt is still `released`.

The leader's thread for this at first lasted as long as its process, which stays for further short runs. It now ends with its followers.

We did not go through the servers, which would take a write to etcd, or through the engine's barriers, which would put the cluster's business into the engine.

## Test

`a_follower_that_is_told_to_stop_has_its_leader_hand_the_run_on` in `cluster/splits.rs`, and `workers_that_are_stopped_one_after_another_are_never_taken_for_lost` in `server/simulation/tests.rs`.

## Cost

Each member of a gang has one more thread, and a follower's worker waits for the leader's checkpoint.
