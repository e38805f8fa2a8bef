# Backup attempts piled up until a run could not be committed

## How it showed

An outside trial of the queue found it. A run waited for the only large worker. Small workers began backup attempts at that worker's run, each was pre-empted at once, and the run's entry outgrew etcd's largest request.

## Cause

A backup began if no waiting run suited the worker, and ended if any run waited. The list of attempts had no bound.

## Fix

No backup begins while work waits. A run lists only the last 32 attempts that do not count against it.

## Test

`no_backup_attempt_begins_while_a_run_waits_for_a_larger_worker` and `a_run_lists_a_bounded_number_of_attempts_and_forgets_none_that_count`.

## Cost

Earlier attempts are only counted, in `attempts_dropped`.
