# A sampled interval left out loads that had no window

## How it showed

An outside trial of the estimates found it. The whole run's read p99 surely passed 1.6 ms, although one load had no window and takes 1.7 ms with packets.

## Cause

The whole run's interval went only by the loads that windows had corrected. Loads that share a tag had the same mistake, and a part of one read was enough to narrow an interval.

## Fix

The whole run's interval reaches as far as that of any load, and further windows go to each load that is unsure. A percentile keeps the fluid model's interval until an operation that is as slow has had packets from start to end.

## Test

`the_interval_of_the_whole_run_reaches_as_far_as_that_of_a_load_that_had_no_window` in `fabric-measure`, and `gaps::a_window_of_small_transfers_does_not_hide_the_large_ones_of_the_same_tag` in the tests of `fabric-sampled`.

## Cost

More marks on tails are unsure.
