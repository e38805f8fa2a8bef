# `--seeds auto` passed a gate before every kind of failure had run

## How it showed

An outside trial of the core found it. It stopped at five seeds, and the sixth kind ends the job.

## Cause

The rule took the seeds for independent draws, but they take the kinds in turn.

## Fix

A scheme that passes needs more seeds while it has fewer than there are kinds.

## Test

`automatic_seeds_go_on_until_every_kind_of_failure_has_run`.
