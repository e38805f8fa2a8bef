# `advise --survive link` tested a percentile with a cut that could delay only one read

## How it showed

An outside trial of the fixes to verdicts found it. The cut came during the last of 200 reads, which a p99 ignores.

## Cause

A percentile was aimed at the longest operation, and ties went to the last.

## Fix

A percentile that is not the maximum of its load first gets a cut at the earliest operation.

## Test

`a_percentile_gets_a_cut_that_holds_up_many_operations`.
