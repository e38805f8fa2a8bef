# A server with an old or empty disk trusted a removed server's file

## How it showed

Server 4 was removed. Server 1 then started with a disk from before that, while the others were down. It gave a stored result to a caller who had only server 4's file.
With an empty disk it admitted that caller too.

## Cause

Only the stores held the revocations. The calls between servers need no quorum, since servers catch up by them, so they were answered by whatever the disk knew.

## Fix

A server's file lists the revoked certificates under `revoked`. `remove-server` writes that into the files of its folder, and each server writes it into its own, as they do for added servers.
A server refuses those certificates from its start, and also while it waits to be told a list.

A restore of the whole cluster undoes a removal. So once a server has caught up under a list that has a certificate's owner, it admits that certificate and takes it out of its file.
We first thought that it could always catch up meanwhile, because it still calls the server that it refuses. `a_rescued_list_outlasts_a_restart_before_a_later_disk_returns` then failed:
a later disk waited for two restored servers to catch up, and they waited to read its records. So the file's notes do not apply to a caller that also shows the hand-over key, which is only on servers' disks.
If a removed server's disk may have leaked, the token must be changed in any case.

A server that was down during the removal, or cannot write its file, depends on the operator to copy that file again. The command says so.
We did not build the alternative, in which a server that has not caught up admits only callers with the hand-over key. After a change of the token no server has that key, so they would all wait for a user.

## Test

`cluster::resizing::tokens::a_server_with_an_old_or_empty_disk_refuses_a_removed_one_until_a_restore_undoes_the_removal`.
