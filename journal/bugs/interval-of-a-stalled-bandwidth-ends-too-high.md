# The interval of a stalled bandwidth ended too high

## How it showed

A comparison with packets on drawn scenarios found it. A timeout stalled both collectives of a job with stragglers. The mean bus bandwidth was 1.7 MB/s, and the interval began at 2.3 MB/s.

## Cause

The bytes of a collective were taken to be the mean bandwidth times the mean time. That is too much if the times differ.

## Fix

They are taken from the least bandwidth.

## Test

`contradictions::a_timeout_can_stall_every_collective_of_a_job_with_stragglers` in the tests of `fabric-sampled`.
