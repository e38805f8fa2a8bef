# A key was told `failed`, and later `delivered`

## How it showed

A message failed while its sender's backups were down. The sender returned with an empty disk, found the message pending in a backup's copy, and sent it.

## Cause

`failed` was let out before any other disk had the entry that ended the message.

## Fix

Every reply waits until [two backups](bug-three-old-disks-give-wrong-answers.md) have stored all that was recorded before it. `failed` still does not wait for a leaf, so the leaf's LSN may lack it.
A restarted NIC therefore hears every backup that is up, and at least two, and takes the latest copy.

## Test

`failed_waits_for_two_backups_and_outlasts_a_lost_disk_though_no_leaf_has_heard_of_it` in `crates/messaging/src/state_machine/simulation/scripted.rs` fails if replies do not wait for the backups.

## Cost

No `failed` comes while two backups are down.

## Review

A reviewer read the fix. The bug's scripts still pass. One case remains. A message fails while its sender's leaf is paused and one backup is down. The NIC and a second backup then lose their disks, and the NIC restarts while the third is down.
The leaf has kept running, so the NIC has proof, hears two backups that lack the failure, and sends the message again.

The reviewer weighed two cures and built neither. If `failed` waited for a leaf or for all three backups, it would never come in a small star whose switch and receiver are dead. If a NIC with pending messages heard all three backups,
one dead backup would hold up every ordinary restart under load. `docs/live.md` now states the case.
