# `--survive link` set a timeout against a job's smallest size

## How it showed

An outside trial of verdicts and advice found it. The bus bandwidth was given as 0.0156 GB/s, and not 8.35 GB/s.

## Cause

Each size of a job is a load, and the first was taken.

## Fix

The largest is taken, as the metric does.

## Test

`a_timeout_is_set_against_the_largest_size_of_a_job`.

## Cost

None.
