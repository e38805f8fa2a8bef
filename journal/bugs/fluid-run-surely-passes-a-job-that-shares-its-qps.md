# A fluid run surely passed a job that shares its QPs

## How it showed

A comparison with packets on drawn scenarios found it, as case 971212. A collective took 71 to 79 ms with packets, and 33 ms in the estimate.

## Cause

One job's whole transfer held the QP, where its slices would take turns with those of the other job.

## Fix

Transfers of different traffic are [interleaved](../977-units-that-share-a-qp.md).

## Test

`contradictions::two_jobs_take_turns_on_the_qps_that_they_share` in the tests of `fabric-sampled`.
