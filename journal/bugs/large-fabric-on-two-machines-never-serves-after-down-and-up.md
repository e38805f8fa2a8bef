# With TLS, 256 hosts on two machines never served again after `down` and `up`

## How it showed

An outside check of the live fabric found it. On four cores, no NIC served 200 s after `live up`, and a third of the links were down at every look.

## Cause

Every NIC called every other host, 256 at a time. A handshake was thrown away after one silence, or when 64 others were waiting, so the load never fell. Heartbeats waited behind the same work.

## Fix

A call that has reached its node has eight silences, and the acceptor has room for every node. A host that has called is not called back. Each NIC has a window of calls, which follows how quickly they are answered. See [journal 1820](../1820-nothing-slow-stops-the-heartbeat.md).

## Test

`every_host_may_call_at_once_and_take_several_silences_for_its_handshake` in `crates/live/src/node/acceptor.rs`. The case itself is too large for CI. In its script `live up` took 21 s, on four cores of a busy machine, and all 256 messages were then delivered.

## Cost

The calls still grow with the square of the hosts. A NIC that restarts alone needs a few more round trips to open its window, and longer if many hosts are stopped or cut off.
