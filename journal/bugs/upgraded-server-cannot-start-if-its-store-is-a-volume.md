# An upgraded server could not start if `store` or `etcd` was a volume

## How it showed

An outside trial of the fixes after c35146c9 found it. The subfolder belonged to root, and its group could write it. The server exited with 3 and "Operation not permitted".

## Cause

The server checked the owner of its top folder only, and then tried to change the mode of every subfolder.

## Fix

It closes each of these folders that it owns, and leaves the others as their owner has set them. The store's files and records are readable only by the server's user in either case.

## Test

`a_server_leaves_the_modes_of_volumes_that_another_user_owns_in_its_folder` in `crates/cli/tests/cli/cluster/folders.rs`.
