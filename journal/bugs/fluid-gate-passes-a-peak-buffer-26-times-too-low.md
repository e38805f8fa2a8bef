# The fluid engine passed a peak buffer that was 26 times too low

## How it showed

An outside trial of the estimates found it. Thirty-two incasts on one switch gave 2.4 MB where packets have 63.4 MB.

## Cause

A switch's peak was taken to be that of its deepest queue.

## Fix

The fluid model keeps the peak of each shared pool. The figure is now 65.9 MB.

## Test

`queues::the_peak_of_a_buffer_is_that_of_all_its_queues_together` in the tests of `fabric-fluid`.

## Cost

Where NICs take turns in bursts, as in a large all-to-all, the figure adds up bursts that packets do not have. The lower end of its interval therefore goes by the deepest queue.
