# Lost backup attempts failed a run that was handed back

## How it showed

An outside trial of the queue found it. Six backup attempts lost their workers. The run failed when its first worker was told to stop.

## Cause

Every loss counted, and a checkpoint forgave only older attempts.

## Fix

`Attempt::fault` is the one place that says what counts. A loss does not while an older attempt is under way.

## Test

`lost_backup_attempts_and_busy_workers_do_not_count_against_a_run`.

## Cost

A run that kills its workers may now take up to 18 with it, in place of 8.
