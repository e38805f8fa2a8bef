# All-to-alls back to back got the narrow intervals of halls

## How it showed

We ran six all-to-alls of 64 ranks back to back under DCQCN, on 256 hosts. On three seeds the fluid model's bus bandwidth was 29% to 57% too high, and its interval of ±15% missed the packets each time. The sampled interval missed on two.

## Cause

The first two collectives agree within 1%. Then a server that ended late gets an incast, whose cuts make others late. With packets, the ranks of a late server end up to 20 µs apart, so its NIC sends before it receives, and the first incast is 1.2 MB. In the fluid model they end together, and it is 0.1 MB.
Every job of the corpus computes between its collectives, so the widths of halls had never seen such growth.

## Fix

A row of halls is only for jobs that spend no more of an iteration on the network than some hall's job did. Others get the width for any run, and the fluid model's if their collectives overlap, since windows inherit the skew. The figure itself is still as far off, and `docs/fluid.md` says so.

## Test

`contradictions::all_to_alls_back_to_back_are_not_like_those_of_the_halls` in the tests of `fabric-sampled`.

## Cost

Fewer marks of such jobs are decided by an estimate.
