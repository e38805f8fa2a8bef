# A server that was removed after a restore was not revoked

## How it showed

An outside trial of the servers found it. A server returned to a cluster that had been restored from before its addition, handed over, and was removed. Its certificate still opened etcd on all three servers.

## Cause

The list that overrules a rival takes in the rival's authorities. Serial numbers were learnt only from servers with the same list, and only one was kept for each number.

## Fix

Before it ends, a departing server tells most servers every serial number that it knows. They keep and spread these, and revoke each once its number is removed, unless a listed server uses it.

## Test

`a_server_that_is_removed_after_a_restore_is_revoked`.

## Cost

There is one more call between servers, and one more field in `peers.json`. A certificate whose number has gone to another server stays valid until that number is removed.
