# `nccl-tests` left out a job's failed collectives

## How it showed

An outside trial of the exports found it. A job that died in its first iteration had the bandwidth of a healthy one.

## Cause

`JobCollective::all` kept only the collectives that every rank had finished.

## Fix

A collective that failed or did not end takes for ever, as that of a `[[training]]` load does. The report's rows follow too.

## Test

`a_jobs_collective_that_failed_has_no_time`.
