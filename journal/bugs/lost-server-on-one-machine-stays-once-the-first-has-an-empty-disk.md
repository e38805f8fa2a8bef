# On one machine, a lost server could not be removed once another had an empty disk

An outside trial of the fixes to changes of servers found it.

## How it showed

Five servers shared one machine. One was lost, and the first started again with an empty folder. `remove-server` refused the lost one, as if it had been on a second machine.

## Cause

A server learnt the machine of another only from that server itself.

## Fix

For a server that it has never heard, it takes the machine that its peers remember.

## Test

In `crates/cluster/src/replica/simulation/machines.rs`: `a_server_with_an_empty_disk_learns_from_the_others_where_a_lost_one_was`.

## Cost

None.
