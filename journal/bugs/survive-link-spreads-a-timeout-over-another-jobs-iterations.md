# `--survive link` spread a timeout over another job's iterations

## How it showed

An outside trial of verdicts and advice found it. A job of one iteration got a twentieth of the timeout, and passed.

## Cause

The timeout was set against the first load that had the tag.

## Fix

It is set against each job of the tag in turn, and the worst result counts.

## Test

`each_of_the_jobs_that_share_a_tag_must_outlast_a_timeout`.

## Cost

Each job starts from the figure of its tag's worst job, which is cautious.
