# Busy servers never recovered from a pause

## How it showed

An outside trial of the cluster's queue paused three servers that shared one core and had 450 workers. They then used the whole core and saved nothing.

## Cause

Calls that timed out connected again at once, and the servers spent their time signing handshakes for callers that had given up.
They also took on more requests than etcd could answer within its deadlines.

## Fix

Servers shed handshakes before they sign, and shrink their limits while etcd is slow. Clients back off with jitter.
[Journal 660](../660-overload.md) has the profile and the trials.

## Test

The tests of `listener::handshakes`, `client::backoff` and `server::admission`. None of them is timed.
