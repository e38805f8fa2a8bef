# A slow link let pauses expire, and the buffer overflowed

## How it showed

An outside trial of the packet engine found it. With `pfc.quanta = 1024` and a link slowed from 100 to 6.25 Gb/s, 5,247 lossless packets were dropped.

## Cause

The refresh of an XOFF waited behind a frame that took 16 times as long, while the pause expired by the cable's own rate.

## Fix

[The link at its slowest](../550-links-at-their-slowest.md) decides how long an XOFF holds, which is now at least until a healthy peer's refresh has arrived.

## Test

`slow_links::a_pause_outlasts_a_refresh_that_waits_behind_a_frame_on_a_slow_link` in the command's tests.

## Cost

With few quanta, the last pause of a peer that falls silent on such a link lasts up to one slow frame longer. The default quanta are not affected.
