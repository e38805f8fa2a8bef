# A slow link ended a healthy run as a deadlock

## How it showed

An outside trial of the packet engine found it. A star without a watchdog ended as deadlocked after 0.7 ms, while its slowed link was still sending.

## Cause

The time to settle allowed four crossings at the cable's rate, and one slow frame took up to 16.

## Fix

[The link at its slowest](../550-links-at-their-slowest.md) gives the time of a crossing.

## Test

`slow_links::a_frame_on_a_slow_link_or_from_a_slow_nic_is_not_taken_for_a_deadlock` in the command's tests.
