# A node's folder from before an upgrade was misread

Found by an outside trial of the fixes to upgrades.

## How it showed

Folders of 95afe40e or 9a084fb were copied or restored into a fabric that had been upgraded. A storm vanished from the record, a sound event log was called corrupt, or a leaf refused its own folder.

## Cause

The upgrade took one format from the plan, and converted only the folders that were there at the time.

## Fix

The fields of a node's status report show which release wrote its folder. `up`, `restart` and `down` convert each folder that needs it, all or nothing.

## Test

`live::upgrade::a_nodes_folder_that_comes_back_from_before_the_upgrade_is_upgraded_too`.

## Cost

Those commands read each node's status report first.
