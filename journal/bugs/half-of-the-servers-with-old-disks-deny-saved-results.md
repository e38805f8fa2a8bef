# Half of the servers, with old disks, denied saved results

An outside trial of the fixes to changes of servers found it.

## How it showed

Three servers had grown to six. After a loss of power the first three came back with disks from before that, went on alone, and denied saved results.

## Cause

A server's file did not say whether an added server had ever joined. So a server with an old disk waited for the added ones only if they outnumbered its list.

## Fix

Servers note in their files when an added server has joined, and always wait for those. They wait for the others if those are as many as their list.

## Test

In `crates/cli/tests/cli/cluster/resizing/lists.rs`: `three_servers_with_disks_from_before_an_addition_wait_only_for_a_server_that_has_joined`.

## Cost

A backup from before an addition needs the added server, or `--trust-this-disk`, unless the servers' files are restored too.
