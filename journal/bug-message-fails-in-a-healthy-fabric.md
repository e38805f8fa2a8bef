# A message that had arrived was told `failed`, with no fault

## How it showed

Host 1 sent 8 MiB to host 0, and meanwhile host 0 sent five bytes to host 1. Those were in the inbox within seconds, but their sender was told `failed`.

## Cause

Receipts, queries and their answers shared a queue pair with the clients' data of the other direction. A receipt waited behind the 8 MiB for longer than `nic.give_up_after`.

## Fix

A datagram says whether it is data or control. Control datagrams have a channel of their own, and so a queue pair of their own.
That alone would leave them behind other hosts' data in the switches' queues, so they also travel at `nic.cnp_priority`, as keepalives do.

## Test

`a_receipt_does_not_wait_behind_the_data_that_goes_the_same_way` in `crates/cli/tests/cli/live/healthy.rs` fails with the build from before the fix.
It has an incast on the sender, so that both the receiver's send queue and the switch's queue are long.

## Cost

Receipts now count in the ports' totals for `nic.cnp_priority`. That priority is lossy by default, so a full buffer can drop one, which the transport then resends.
