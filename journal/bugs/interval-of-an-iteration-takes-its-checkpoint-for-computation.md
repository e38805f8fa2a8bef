# The interval of an iteration took its checkpoint for computation

## How it showed

A second outside trial of the estimates found it. An iteration that was mostly a blocking checkpoint had an interval of about 1%.

## Cause

For `[[training]]`, only the collective counted as time on the network.

## Fix

The iteration also gets the error of its checkpoint.

## Test

`gaps::an_iteration_is_no_more_certain_than_the_blocking_checkpoint_that_fills_it` in the tests of `fabric-sampled`.

## Cost

The interval is as wide if the checkpoint does not block.
