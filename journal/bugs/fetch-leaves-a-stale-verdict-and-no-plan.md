# `runs fetch` left a stale verdict, and part of a sweep read as whole

## How it showed

A review suspected the first. A `verdict.json` stayed beside fetched runs that it had not judged. And after a fetch of a sweep that had runs in the queue, `report` passed a scheme on the seeds that were there.

## Cause

Only `run` withdrew verdicts and recorded its plan.

## Fix

A fetch does both, with the same code. It puts the verdicts back if it adds no run.

## Test

`a_fetch_removes_the_verdict_that_lacks_its_runs_and_records_the_runs_that_it_lacks`.

## Cost

`report` must be run again after a fetch that adds runs.
