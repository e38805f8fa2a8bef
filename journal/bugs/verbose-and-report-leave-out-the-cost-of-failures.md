# `--verbose` and `report` left out the cost of failures

## How it showed

An outside trial of verdicts and advice found it. Only the short text and the page had the GPU-hours of the best scheme.

## Cause

The long text never asked for them.

## Fix

It has them under "What failures cost".

## Test

`a_job_that_dies_without_the_failure_is_not_charged_to_it`, in `crates/cli/tests/cli/sick_links.rs`.

## Cost

None.
