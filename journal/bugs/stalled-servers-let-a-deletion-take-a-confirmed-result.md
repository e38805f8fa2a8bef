# Servers that stalled as they started let a deletion take a confirmed result

## How it showed

A review of the fixes after c35146c9 suspected it. After a rollback with memory, two servers had a confirmed result, and a later disk had a deletion that had not seen it. All three started, and were paused in turn. The result was lost in 2 tries of 2, and kept without the pauses.

## Cause

A server that had not caught up put such a deletion off for 5 s, whether or not it had heard anybody in that time.

## Fix

It asks the others whether they have the result, and puts the deletion off until every server that it catches up from has answered. The same trial then kept the result in 2 tries of 2.

## Test

`a_running_server_keeps_a_result_that_was_made_after_a_rollback_with_memory_and_clocks`.

## Cost

One more exchange while such a server catches up.
