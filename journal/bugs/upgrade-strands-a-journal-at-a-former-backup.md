# An upgrade stranded a journal at a former backup

Found by a review of what the documents admitted.

## How it showed

A host's journal was lost, and its only copy was at a node of the same machine that is no backup any more. The NIC refused to serve.

## Cause

The upgrade gave the copy only to new backups on that machine, and there were none.

## Fix

The host itself then gets it.

## Test

`live::upgrade::the_upgrade_finds_a_journals_only_copy_at_a_former_backup_on_its_hosts_own_machine`.

## Cost

None. A copy on a machine that has neither the host nor a new backup must still be carried over by hand.
