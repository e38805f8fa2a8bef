# A fluid run surely failed a read tail that packets meet under HPCC

## How it showed

The read p99 of `hall-24` is 0.63 to 0.66 ms with packets, and the fluid engine's interval was 1.3 to 2.5 ms. That hall is held out, so we traced it in a smaller one with only reads.
There, 98 reads of 100 agreed with packets. In each of the other two, one sender of 32 took 2.5 ms and the rest 0.5 ms.

## Cause

A NIC repaces its next packet when its rate changes. The fluid model's pacer applied the new rate to all that the QP had sent in its last step, which is up to 1 MB.
That mattered only if one cut took the rate from near the line rate to under a packet in a step, as HPCC does in a large incast.

## Fix

A new rate applies to the bytes of a turn that have not yet had their time, and to the last packet. This holds for every scheme.

## Test

`contradictions::a_deep_cut_under_hpcc_repaces_one_packet_and_not_a_whole_step` in the tests of `fabric-sampled`.

## Cost

Digests of fluid and sampled runs change.
