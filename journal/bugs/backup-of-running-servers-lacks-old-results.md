# A backup of running servers lacked old results

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. A finished sweep was repeated while `tar` was in `store/records`. After a restore, about 190 of its 200 results were gone.

## Cause

Each reuse writes a new record, and the earlier one was removed within 250 ms. `tar` had listed the folder, so it found neither. The file of a result that got its tables, or more reruns, went in the same way.

## Fix

A replaced record and the files that it names stay for a day, unless the subject is deleted or the disk is full. The manual says how to back up and restore. See [Journal 1701](../1701-a-plain-copy-of-a-running-store.md).

## Test

The three in `cluster/backups.rs`. The first copies the stores under load, in the order in which `tar` does.

## Cost

One more small file for a day for each reuse of a result, which a server also reads when it starts.
