# Huge pages that wear away

## The problem

In [the main job](1344-where-the-time-goes-now.md), huge pages had 93% of the memory after 54 s, and 63% after 425 s. [Keeping them](1341-the-memory-of-estimates.md#huge-pages) had made the hall 1.27 times as fast.

## The cause

In one sampled run of `hall-16k`, `/proc/PID/pagemap` showed 426 places of 2 MB that lacked at most an eighth of their pages, beside 1,073 full ones. So small pieces were being given back.

We had taken jemalloc's time of decay for a delay. It is the length of a curve, along which freed pages go back bit by bit, and half of them have gone after half of that time. It is now 23 days in place of 15 minutes.
An endless one would also keep large pieces, which journal 1341 found too costly. Everything is still given back when memory is short.

## What it gains

These are two runs of `hall-16k` under `dcqcn` on four threads, one after the other, on a busy machine.

| | Before | After |
|---|---|---|
| The share on huge pages | 81% after 430 s, 63% after 560 s | 83% after 360 s, 88% after 960 s, 93% after 1,150 s, 90% after 1,450 s |
| Places that lack at most an eighth | 426 after 560 s | 55 after 370 s |
| Peak memory | 6.7 GB | 6.2 GB |
| CPU-seconds, and those in the kernel | 1,831 and 74 | 1,694 and 55 |

The second run also has [the batches](1520-batches-of-additions.md), and the machine's load differed, so the last row does not say what this change gains.

## Joining pages again

Large pieces go back when a window ends, which splits the huge pages at their ends. [A thread that has the kernel join full places again](patches/1522-joining-small-pages.patch) would mend those, with `MADV_COLLAPSE`.
Its unit tests pass, but it was not timed. It could win only the last tenth of the memory, and needs unsafe code, so it was not taken.
