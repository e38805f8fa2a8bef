# Estimates surely failed a small collective after an incast

## How it showed

A comparison with packets on drawn scenarios found it, as case 860388. A small all-to-all shares a host with an incast, and takes 113 µs with packets. Both estimates were sure of about 432 µs.

## Cause

A clear-to-send or an ACK that joined a queue got the wait of the bytes that were leaving it. At the end of an incast those have waited for 280 µs, although the queue is nearly empty. So the next collective began late, and ran into the incast's second wave.

## Fix

The wait [follows from the queue's depth and its recent rate](../961-the-wait-of-feedback.md). Both estimates now give 105 µs.

## Test

`figures::a_clear_to_send_that_joins_a_draining_queue_waits_only_for_what_is_left_of_it` in the tests of `fabric-sampled`.
