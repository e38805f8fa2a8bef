# A command stayed with a server whose disk hung

## How it showed

An outside trial of the operator's tools found it. With a team's etcd, one server's disk was frozen. `health` gave 200, and a fetch there had not ended after 60 s.

## Cause

A server's health depended only on etcd and on its peers.

## Fix

A server touches a file in its store twice a second, and is unhealthy while that takes over 3.5 s.

## Test

`a_server_whose_disk_hangs_sends_its_callers_to_another`.

## Cost

The probe does not sync, so a disk on which only fsync hangs is not noticed by it.
