# Commands sent the token to a removed server's certificate

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. A listener with the revoked certificate, at the removed server's address, was sent the token 25 to 28 times during 40 listings with the earlier `cluster.toml`.

## Cause

The first servers share an authority, and a client trusted every certificate that it had signed.

## Fix

Before a new connection carries anything, the client asks every server of its file which certificates are revoked. A server that answers without most others must prove that it has the hand-over key. See [Journal 1702](../1702-shutting-out-a-server-or-a-token.md).

## Test

`no_command_sends_its_token_to_a_removed_servers_certificate`, whose listener lies and is at last the only one to answer, and the unit tests of `vetting.rs`.

## Cost

Each new connection waits for one question to every server. On a busy machine `runs list` took 80 ms in place of 72, as the mean of 30. A server that is silent adds 250 ms to that, or 2 s while most are.
