# A gap of a job's traffic missed the job's own tag

## How it showed

An outside trial of the estimates found it. `job.iteration_time` surely passed where `iteration_time` was unsure, and packets fail.

## Cause

A gap of one tag applied only to that tag.

## Fix

It applies to the job and to all its traffic.

## Test

`intervals::a_gap_of_a_jobs_traffic_is_one_of_the_job` in the tests of `fabric-sampled`.
