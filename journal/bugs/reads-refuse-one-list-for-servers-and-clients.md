# Reads refused one list of hosts for both servers and clients

Found by an outside check of the loads.

## How it showed

`servers = "0-63"` with `clients = "0-63"` was refused, although `"all"` for both ran.

## Cause

Only that word was taken to mean that each client reads from the others.

## Fix

Any two lists of the same hosts mean that. Lists that only overlap are still refused.

## Test

`the_same_list_of_hosts_may_serve_and_read` in the tests of the command.

## Cost

None.
