# A removed server's certificate kept its connections to etcd

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. `etcdctl watch` with the certificate of server 4 still read new entries 20 s after that server's removal.

## Cause

etcd reads its list of revoked certificates only for a new connection.

## Fix

After a removal the members start again one at a time, as they do after an addition. `remove-server` returns only when every server that answers has done so.

## Test

`a_removal_ends_the_connections_that_its_servers_certificate_has_to_etcd`.

## Cost

A removal takes a few seconds longer, in which etcd has one member less.
