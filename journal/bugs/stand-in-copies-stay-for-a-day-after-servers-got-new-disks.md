# The copies that were made for an absent server stayed for a day, if the servers had had new disks

It was found by an outside check of [the fix that keeps moved files for backups](backup-lacks-results-if-servers-are-added-while-it-runs.md), which caused it.

## How it showed

Two of three servers got new disks, and one was then away for a minute. The third kept the copies that it had made for it, a third of all results.

## Cause

A surplus copy stayed while those of all its holders were late, even if it was later still.

## Fix

The holders say for how long they have had their copies, up to a day. A surplus copy goes once one of theirs is at least as old. Backups stay whole, since any backup that began while the surplus copy was there also began while that holder's was.
Only ages are compared, so the machines' clocks need not agree.

## Test

`copies_that_were_made_up_for_an_absent_server_go_although_the_servers_have_new_disks` in `crates/cli/tests/cli/cluster/resizing/repairs.rs`. Its first form could not set its case up, since it waited for the status of the local cluster to show servers that it had started by hand. The bug's script passes.

The earlier fix had loosened `wait_for_copies`, by making every mark a day old. It is plain again, and only the two tests in which files move wholly to new servers let that day pass.

## Cost

One reply between servers has another form. No release has had that call.
