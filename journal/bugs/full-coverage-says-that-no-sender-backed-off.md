# Full coverage said that no sender backed off

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. The table `backoffs` was empty for a ring that has 3,372 back-offs with packets, and the verdict said that no sender backed off.

## Cause

Spans kept only the back-offs of messages that have rows, and slices have none.

## Fix

A span also keeps the first back-off of each collective on each QP, between its seams.

## Test

`full_coverage::the_senders_of_collectives_back_off_at_full_coverage_too` in the tests of `fabric-sampled`.
