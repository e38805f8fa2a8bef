# Forgetting a sweep ruined a run that another wanted

## How it showed

An outside trial of the queue found it. A run could not be committed once a cancelled sweep that shared it had been forgotten.

## Cause

The run's inputs included the shared scenario of the oldest sweep that named it.

## Fix

A run has only the inputs of the jobs that its open attempts were given.

## Test

`a_run_does_not_need_the_shared_scenario_of_a_cancelled_sweep`.

## Cost

None.
