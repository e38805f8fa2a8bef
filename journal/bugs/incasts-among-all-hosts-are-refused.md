# Incasts whose receiver and senders were both drawn from all hosts were refused

## How it showed

`servers = "all"` with `clients = "all"` was refused, because no host was left over. That is the incast of the HPCC paper.

## Cause

No host of a `[[reads]]` table could be both a server and a client.

## Fix

Each such read draws its servers from the hosts other than its client ([1443](../1443-a-storm-of-one-priority-and-the-action-forward.md)).

## Test

`odd_hosts::each_read_among_all_hosts_draws_its_servers_evenly_from_the_others` in the tests of the command.

## Cost

None.
