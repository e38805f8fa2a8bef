# A message failed early for an outage from before it was sent

## How it showed

A leaf was paused, and a client of its rack sent a message just as it returned. With 5 s to give up, the message failed after 3.3 s in the outside check, and after 2.1 s in a script.

## Cause

A NIC without a link holds its clock, and the message was stamped with that time. The NIC then hurried to the fabric's time, and the last 4 s of that counted as waiting.

## Fix

A message must have waited by the wall clock as well as by the simulated one. See [journal 956](../956-a-wait-by-two-clocks.md).

## Test

`live::ending::a_message_does_not_fail_early_for_an_outage_from_before_it_was_sent`, and `each_message_gets_its_whole_time_by_the_wall_clock_however_the_simulated_one_hurries` in `fabric-messaging`.
