# A short message waited for the round of a long one

## How it showed

A comparison with packets on drawn scenarios found it. Both estimates surely failed a slowdown at 3.7 where packets have 1.24.

## Cause

A round took the whole port for up to 100 µs, and a message that was posted meanwhile waited for its end.

## Fix

A host whose messages are timed one by one plans no round past its workload's next event.

## Test

`queues::a_short_message_does_not_wait_for_the_round_of_a_long_one_at_its_nic` in the tests of `fabric-fluid`.
