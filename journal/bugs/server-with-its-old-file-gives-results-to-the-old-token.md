# A server with its old file gave results to the old token

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. After `change-token`, one server's file was put back. It never caught up, but `peer/files` gave the old token a result from after the change.

## Cause

The token opened the paths between servers, which need no quorum.

## Fix

The token opens those paths only while the server is in touch with most others, which shows that it is the latest. The store also remembers the tokens that were changed, and a server whose file has one goes on with the later. See [Journal 1702](../1702-shutting-out-a-server-or-a-token.md).

## Test

`a_server_that_comes_back_from_before_a_new_token_gives_the_old_one_nothing_and_stops_nobody` and `running_servers_take_up_a_new_token_at_once_and_keep_it_whatever_their_files_say`.

## Cost

A token that was changed cannot be used again. A server whose file has the token itself, as those of 8e71031c do, still takes it from its peers, unless its store knows a later one.
