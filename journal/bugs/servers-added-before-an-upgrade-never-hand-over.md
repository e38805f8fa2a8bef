# Servers that were added before an upgrade never handed over

## How it showed

An outside trial of the servers found it. Two servers that c35146c9 had added returned, upgraded, to a cluster that was restored from before their addition. The cluster went on denying their three confirmed results.

## Cause

c35146c9 made no endorsements. The restored servers could not vouch for the later list, so they neither took it up nor overruled it.

## Fix

A server that has yet to catch up asks the others on its list for theirs. If one has a quorum under a list that lacks this server, and cannot vouch for this server's list, it gets this server's records and files.

## Test

`servers_that_were_added_without_endorsements_hand_their_results_to_a_restored_cluster`.

## Cost

A server that is catching up makes two more calls a second to each other server. At first it [did not exit](servers-added-before-an-upgrade-never-exit.md) after the handover.
