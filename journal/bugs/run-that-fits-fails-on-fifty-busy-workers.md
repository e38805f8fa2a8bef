# A run that fitted failed on fifty busy workers

## How it showed

An outside trial of the queue found it. Each of 52 workers gave a run back for want of memory beside its other run, and the run failed.

## Cause

Those attempts counted towards the limit on workers' faults.

## Fix

They do not count.

## Test

`lost_backup_attempts_and_busy_workers_do_not_count_against_a_run`.

## Cost

None.
