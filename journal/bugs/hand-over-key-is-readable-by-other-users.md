# The hand-over key was readable by other users

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. With folders that belong to root, which a server cannot close, another user read `store/hand-over-key.json`.

## Cause

It was written with the usual mode, as the list of servers was.

## Fix

All those files are written with the mode 600, and a key that is there already gets it when the server starts.

## Test

`a_copy_of_a_servers_file_is_given_no_key_and_other_users_cannot_read_a_servers`.

## Cost

None.
