# The token alone got a certificate into etcd

## How it showed

An outside trial of the operator's tools found it. A user with only `cluster.toml` asked for a server to be added, with an authority of their own. Their certificate could read etcd even after the token had been changed.

## Cause

The servers trusted whatever authority an addition, a vote or a shared list brought.

## Fix

`add-server` signs the new authority with a server's key, and the list carries those signatures. A server takes a new authority from a caller only if signatures lead to it from one that it trusts already. A list that it gets by calling a server needs none, so earlier additions still count.

A removed server's authority stays trusted. A local cluster's API has no TLS, so there a user with the token could still have the servers call a program of their own for the list.

## Test

`the_token_alone_gets_no_authority_trusted` in `crates/cli/tests/cli/cluster/resizing/lists.rs`.

## Cost

A file that an earlier `add-server` wrote is refused if its server has not joined yet.
