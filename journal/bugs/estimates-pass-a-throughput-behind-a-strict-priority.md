# Estimates passed a throughput behind a strict priority

## How it showed

A comparison with packets on drawn scenarios found it. Background traffic got 3.4 Gb/s for 1.35 Gb/s, and both engines were sure.

## Cause

An incast had the strict priority. A message that does not get through before its queue forms waits until it has ended.

## Fix

Queues in a run whose data has a strict priority beside another are a gap.

## Test

`contradictions::one_message_more_can_starve_behind_a_strict_priority` in the tests of `fabric-sampled`.

## Cost

The times of such runs are unsure.
