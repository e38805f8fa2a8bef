# The token in a removed server's file still opened the API

## How it showed

A server was removed, and its certificate was revoked. A request with the token from its file was still answered.

## Cause

Servers, workers and users shared one token.

## Fix

A server's file has only the token's hash, and [servers prove themselves by their certificates](../941-servers-without-the-token.md).

## Test

Those in `cluster/resizing/tokens.rs`. One starts from files and stores that 8e71031c wrote.

## Cost

A request between servers is about 1 kB longer. A cluster that an earlier release set up needs a new token once.
