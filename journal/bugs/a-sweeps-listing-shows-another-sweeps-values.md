# A sweep's listing showed another sweep's values

## How it showed

An outside trial of verdicts and advice found it. A run that two sweeps shared was listed with the values of the first, and a search for those of the second
found nothing.

## Cause

A run's record has the values of only the first sweep that asked for it.

## Fix

A sweep's listing takes the values from that sweep's own plan, and a search looks at those of every sweep that names the run.

## Test

`a_run_that_two_sweeps_share_has_the_values_of_each`, in `crates/cli/tests/cli/cluster/pages.rs`.

## Cost

A search for a word also reads the sweeps' plans of each run that lacks it.
