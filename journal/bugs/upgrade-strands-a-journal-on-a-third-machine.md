# An upgrade left a journal's last copy at a former backup

## How it showed

An outside check of the live fabric found it. Three of a journal's four disks were lost in a fabric of 95afe40e on eight machines. The new build chose other backups, so the NIC refused to serve although the fourth disk had everything.

## Cause

An upgrade copies journals only within one machine, and each build works out the backups afresh.

## Fix

The upgrade lists each host's former backups on other machines, from the earlier `fabric.json`. The NIC fetches their copies before it catches up, and forgets them once it has reserved an epoch (`crates/live/src/node/former_backups.rs`).

Keeping the earlier choice was not tried. 95afe40e could put every backup on the host's machine, and a replacement machine would not know the choice.

## Test

`a_nic_takes_its_journals_only_copy_from_a_former_backup_on_another_machine` in `crates/cli/tests/cli/live/upgrade.rs`. The bug's script, which runs the real 95afe40e, passes.

## Cost

After such an upgrade a NIC waits for its former backups too, and `status` names them.
