# Estimates surely failed a ring across a slow link

## How it showed

A comparison with packets on drawn scenarios found it. A link had a tenth of its rate for 5 ms. Both estimates were sure of 6.5 ms, where packets take 3.9 ms.

## Cause

An ACK or a clear-to-send got its whole wait when it joined a queue. So it kept the slow rate's wait after the link had recovered.

## Fix

They are followed through the queue of a link that is slow for a time, as through a paused one.

## Test

`figures::acks_in_the_queue_of_a_slow_link_speed_up_when_it_recovers` in the tests of `fabric-sampled`.
