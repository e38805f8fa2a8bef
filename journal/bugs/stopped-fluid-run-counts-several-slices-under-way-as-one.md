# A stopped fluid run counted several slices under way as one

## How it showed

A second outside trial of the estimates found it. An all-to-all of 544 messages had a total of 416 when `--until` stopped it.

## Cause

An unfinished coarse unit was recorded as one message.

## Fix

Its other slices are counted as unlisted messages.

## Test

`gaps::a_stopped_run_counts_every_slice_that_is_under_way` in the tests of `fabric-sampled`.

## Cost

Digests of the affected fluid and sampled runs change.
