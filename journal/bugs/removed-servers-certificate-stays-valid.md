# A removed server's certificate stayed valid

## How it showed

A review listed it among the limits that the manual admitted. A removed server's key still opened both of etcd's ports, and could sign for a new server.

## Cause

Nothing revoked a certificate.

## Fix

Servers tell each other their certificates' serial numbers. Those of removed servers go into a revocation list for etcd, and can neither join nor sign for a new server. [Journal 700](../700-leaving-a-cluster-without-a-loss.md) says why the token is not revoked.

## Test

`a_removed_servers_certificate_does_not_open_etcd` and `a_new_server_joins_only_while_a_server_that_has_signed_for_it_is_left`.

## Cost

etcd reads a small file for each new connection. A server that never ran this version is not revoked, since nobody knows its serial number.
