# A death by the scenario's own fault was charged to a harmless failure

## How it showed

An outside trial of verdicts and advice found it. A link that kept its full rate was said to cost 128 GPU-hours a year.

## Cause

A run whose job died had no control.

## Fix

Every run has one. If the job dies there too, the cost is not known, and the verdict says why.

## Test

`a_job_that_dies_without_the_failure_is_not_charged_to_it`, in `crates/cli/tests/cli/sick_links.rs`.

## Cost

A seed whose job dies now takes a second run too.
