# A save just after a restore that the servers had not noticed was confirmed, and then lost

## How it showed

A tester of [the probe of a team's etcd](bug-paused-server-denies-a-result-after-a-quick-restore-of-a-teams-etcd.md) found it. A run was deleted after a backup, the etcd was restored, and the servers' watches went silent.
The run was saved again at once, "on 3 machines". Seconds later there was no such run.

## Cause

The save found the backup's record and kept it. The stores' deletion names that record, and took it when the servers noticed the break. Only reads and deletions ended with a probe.

## Fix

A save and a submission end with a probe too. If it fails, the client asks again, and is answered once a server has caught up.

## Test

`a_server_confirms_no_save_in_a_teams_etcd_that_its_watch_does_not_follow` in `crates/cli/tests/cli/cluster/stores.rs` fails without the fix. It shares its steps with the test of reads. The bug's script exits with 0.

## Cost

Each save, and each request of a submission, writes once more to a team's etcd. The time was not measured.
