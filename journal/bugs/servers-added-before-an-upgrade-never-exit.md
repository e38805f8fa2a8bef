# Servers that were added before an upgrade did not exit after a restore

## How it showed

Servers that c35146c9 had added returned to a cluster that was restored from before their addition. They handed their results over, and then waited until an operator stopped them.

## Cause

That release made no endorsements, so the restored servers neither took their list up nor overruled it. Only a list that lacked a server made it exit.

## Fix

Such a server exits with 3 once it has handed over, unless most servers of its own list are working.

## Test

`servers_that_were_added_without_endorsements_hand_their_results_to_a_restored_cluster` checks the exit. It takes the endorsements out of a stored list, and does not run c35146c9.

## Cost

None.
