# Killed sampled runs left folders in `$TMPDIR` for good

## How it showed

An outside trial left it as a lead. Sampled runs that were killed left `.staging-*` folders. Reruns and remade rows made theirs in the same way.

## Cause

Only the process that made a folder removed it.

## Fix

All three use `ScratchFolder`, which is locked while it is in use. The first one of each process removes the unlocked ones of its machine.

## Test

`only_the_folder_of_a_process_that_has_gone_is_removed`. It was not shown on the program itself: two trials killed their runs before any folder was seen.

## Cost

A process lists `$TMPDIR` once. Folders that earlier releases left are not removed.
