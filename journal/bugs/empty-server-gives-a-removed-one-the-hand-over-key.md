# A server with an empty disk gave a removed one the hand-over key

## How it showed

Server 4 was removed. Server 1 then started with an empty disk while the others were down, and a user called it. A request that was signed with the key in server 4's file got the hand-over key from it.
That key adds records at every server until the token is changed.

## Cause

A server learns of revocations from its disk and from the others, but it learns the [hand-over key](../941-servers-without-the-token.md) from any user's request.

## Fix

A server gives the key only once it has caught up. Its other calls were [a bug of their own](old-disk-trusts-a-removed-servers-file.md).

## Test

`cluster::resizing::tokens::a_server_that_has_lost_its_disk_gives_a_removed_one_no_key`.
