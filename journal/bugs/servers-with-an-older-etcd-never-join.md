# A server with an older etcd never came up, and `status` did not say why

## How it showed

The first server had etcd 3.5 and the others 3.4. `status` said only that they were down or catching up.

## Cause

etcd refuses to join a cluster whose version is above its own, and only the server's log said so.

## Fix

The manual asks for one minor version, and `status` names a server whose etcd is older than that of every server that works. Having the oldest found the ledger was not built, since it would not help a server that comes later.

## Test

`status_names_a_server_whose_etcd_is_too_old_to_join`, in which scripts stand in for the two versions.

## Cost

None.
