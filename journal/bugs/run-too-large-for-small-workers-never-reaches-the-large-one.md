# A run that was too large for small workers never reached the large one

## How it showed

An outside trial of the queue found it. Three small workers refused a run by its estimate, and it failed.

## Cause

Such a refusal counted as a crash.

## Fix

It counts as running out of memory, so the run waits for a larger worker.

## Test

`a_run_that_a_worker_refuses_by_its_estimate_of_memory_has_not_crashed`.

## Cost

None.
