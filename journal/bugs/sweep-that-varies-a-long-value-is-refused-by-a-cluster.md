# A cluster refused a sweep that varied a long value

## How it showed

An outside trial of the cluster's queue varied a list of 80 kB over 110 seeds, and got "length limit exceeded".

## Cause

Each job carried the whole text of its varied values, and requests were sized by the scenario alone.

## Fix

The client sends only the 400 characters that a server keeps, and sizes its requests by the whole of each job.

## Test

`cluster::sizes::a_sweep_may_vary_a_value_that_would_not_fit_in_one_request_for_all_its_runs`.
