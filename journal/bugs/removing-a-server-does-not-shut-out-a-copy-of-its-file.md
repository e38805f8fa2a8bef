# A copy of a server's file could fetch a key that outlasted its removal

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. A server was started for a second with a copy of a file, at another address. It was given the hand-over key, with which it deleted a result after the removal.

## Cause

Any caller with a listed certificate could ask for the key. The check of a new server's address also sent the key, and the checking server's proof, to whatever address the caller had named.

## Fix

Nobody can ask for the key. A server learns it from the calls that the others make to its listed address. The check of a new address shows no credentials. See [Journal 1702](../1702-shutting-out-a-server-or-a-token.md).

## Test

`a_copy_of_a_servers_file_is_given_no_key_and_other_users_cannot_read_a_servers`.

## Cost

None. A key that was fetched from 265ee6e6 lasts until the token is changed, which the changelog says.
