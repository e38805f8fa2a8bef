# One machine with a full disk used up a run's tries

## How it showed

An outside check of the queue found it at commit 265ee6e6. Six workers of one machine, with 20 MB of scratch space, failed a run that a sound machine would have done.

## Cause

Each worker with a fault counted as a lost one, and only a crash kept a run from a machine.

## Fix

An attempt records its machine. A machine counts once, and a run avoids it after a bad disk as after a crash. That now also holds once the worker has joined again under another id.

## Test

`the_workers_of_one_machine_with_a_bad_disk_count_once` in `run/tests.rs`. In the script, the second attempt is on the sound machine.

## Cost

Attempts have one more field, which earlier records lack. A run waits for a busy machine even if the bad disk has been mended.
