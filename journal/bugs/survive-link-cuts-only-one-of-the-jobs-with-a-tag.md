# `--survive link` cut only one of the jobs that share a tag

## How it showed

An outside trial of verdicts and advice found it. The answer met a limit of 400 µs, but a cut during the second job made that take 1.1 ms.

## Cause

Cuts were aimed at the longest operation of each tag, although each job has its own mean.

## Fix

Each job gets a cut, after those of the tags. If that makes more than four, the timeout is added to the figures.

## Test

`each_of_the_jobs_that_share_a_tag_must_outlast_a_timeout`.

## Cost

A scenario with many jobs, such as Kestrel, now needs room for a whole timeout under its limits.
