# The fluid model slows reads from a server on the client's leaf

## How it showed

The held-out halls showed it. The read p99 is 174 µs with packets. The fluid engine gave 440 µs, and at least 313.

## Cause

CNPs cut the near servers while they are still sending, which they mostly escape with packets. We suspected that the far servers' bytes reach the queue too early. But giving them the [lags](../970-lags.md) that they have under telemetry left the figure at 439 µs, and raised the mean error of the read p99 in 600 small scenarios from 5.5% to 6.5%. The change was to drop `needs.telemetry` from the condition in `Nic::post_to_qp`.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md), and the luck of marks can now take a tail away, so the interval holds. A sampled run has 202 µs. **The fluid figure is not mended.**

## Test

`far_off::reads_from_the_same_leaf` in the tests of `fabric-sampled`. The fluid figure is an expected failure.
