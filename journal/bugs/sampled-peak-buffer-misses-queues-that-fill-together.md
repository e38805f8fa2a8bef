# A sampled peak buffer missed queues that fill together

## How it showed

An outside trial of the estimates found it. The run said 4.1 MB where packets have 32.5 MB.

## Cause

Windows and the fluid figure went by the deepest queue, and the interval was 15% whatever the coverage.

## Fix

Both go by the fullest switch. A peak keeps the fluid model's interval, since only that model has seen the times that had no window.

## Test

`queues::the_peak_of_a_buffer_is_that_of_all_its_queues_together` in the tests of `fabric-fluid`.

## Cost

Most marks on peaks are unsure unless the limit is far away.
