# Estimates passed a job that starves at a queue that trims

## How it showed

A comparison with packets on drawn scenarios found it. Under `pfc-only` with trimming, a collective got 0.46 ms where packets take 0.96 to 1.4 ms.

## Cause

Senders without a window keep the queue full, and their phases decide whose packets are trimmed. The fluid model trims all alike.

## Fix

Trimming under a scheme with neither a window nor credit is a gap.

## Test

`contradictions::senders_without_a_window_can_starve_a_job_at_a_queue_that_trims` in the tests of `fabric-sampled`.

## Cost

The times of such runs are unsure.
