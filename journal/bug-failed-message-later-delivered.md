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
