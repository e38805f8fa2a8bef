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

A reviewer read the fix. The bug's scripts still pass. It found another case. A message fails while its sender's leaf is paused and one backup is down. The NIC and a second backup then lose their disks, and the NIC restarts while the third is down.
The leaf has kept running, so the NIC has proof, hears two backups that lack the failure, and sends the message again.

Now a backup that has no copy does not count among the two, if the NIC's own journal is behind. That costs a wait for the third backup after such a double loss.
`a_backup_with_an_empty_disk_does_not_stand_in_for_the_one_that_knows_of_a_failure` in `scripted.rs` failed before.

The case stays open if that backup has an old disk, since it then looks like one that was merely slow. The reviewer weighed two cures and built neither. If `failed` waited for a leaf or for all three backups, it would never come in a small star whose switch and receiver are dead. If a NIC with pending messages heard all three backups,
one dead backup would hold up every ordinary restart under load. `docs/live.md` now states the case.
