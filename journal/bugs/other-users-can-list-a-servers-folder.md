# Other users could list a server's folder

## How it showed

A review after the same hole in the live fabric found it. Under the usual umask, other users could list a store, and read its checkpoints and a local cluster's logs.

## Cause

Those were made with the default modes.

## Fix

A server closes its folder at each start, and `cluster up` closes the workers' folders and makes new logs private. The first version of this could not start in a volume that root owns, as an outside trial found. A server now closes only the folders inside such a one.

## Test

`the_folders_and_logs_of_servers_and_workers_are_private_whatever_the_umask` and `a_server_closes_only_its_own_folders_in_one_that_another_user_owns`.

## Cost

A backup must run as the server's user or as root.
