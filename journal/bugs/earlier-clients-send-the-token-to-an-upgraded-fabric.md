# Earlier clients sent the token across the network to an upgraded fabric

## How it showed

A fabric on two network namespaces was upgraded from 8e71031c. That release's `send --dir` and `client.py` were then run on the other machine. Both were refused, but a capture of the link had the token twice.
Before the upgrade it had none.

## Cause

Those clients prove the token only if `fabric.json` says `"proves_token": true`, and otherwise send it. The field was removed when [TLS](../950-tls-for-the-live-fabric.md) came, since no current client reads it.

## Fix

`fabric.json` always has the field. An earlier client on another machine is then refused before it has said anything secret.

## Test

`live::upgrade::an_upgraded_folder_tells_earlier_clients_not_to_send_the_token`.
