# A removed server's file still opened the team's etcd

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. With `setup --etcd --etcd-cert`, the pair in the removed file listed the ledger, and `remove-server` had said that the certificate was revoked.

## Cause

Every server's file has the same pair, which only the team can revoke.

## Fix

`remove-server` tries the removed file's pair on each endpoint. It exits with 3, and says what the team must do, until etcd refuses that pair and takes another from the folder's files.

Moving the ledger to another prefix would have hidden it from the old file without shutting anything out, since the pair opens all of that etcd. The bug's first script needs the exit code 0 while the pair still opens etcd,
and accepts a mere mention of etcd. That is the success which the command must not report, so the test below replaces it.

## Test

`a_removal_succeeds_only_once_the_team_has_shut_that_server_out_of_its_etcd`, which goes on to replace the pair and to see the command succeed.

## Cost

A script that removes a server from such a cluster sees the exit code 3 until the team has acted.
