# What a packet costs on one thread

## The problem

The goal is half a yardstick on one thread, and `baseline` reached 0.2 to 0.47. The profile was flat. Most samples sat on loads: a window touches
every busy NIC, some hundreds of ports and 13,000 packets, which is several times a core's own cache.

Figures are millions of transmissions a second on an eighth of Kestrel's load, for `dcqcn` and then `hpcc`. The machine was shared, and
its yardstick read 18 to 24 million. No change altered a digest.

## What was tried

| Step | Commit | `dcqcn` | `hpcc` |
|---|---|---|---|
| Before | `735795f` | 7.4 to 10.4 | 5.8 to 9.4 |
| Windows twice as long ([033](033-threads-in-step.md)). Packets in a store for each thread, and tickets sorted in their place | `48fd985` | 6.0 to 7.0 | 5.6 to 6.2 |
| A packet is one boxed cache line for its whole round trip. Telemetry is kept outside it. NICs are prefetched four ahead | `904a707` | 9.8 to 11.4 | 7.6 to 9.1 |
| A busy switch's ports and queues are prefetched | `0462900` | no clear change | no clear change |
| Arrivals of 32 bytes are sorted themselves, and link times are whole picoseconds | `4917243` | 709 instructions a transmission, from 880 | |

The yardstick takes 371 instructions.

**The store and tickets lost.** I expected that sorting small tickets would be the gain. But each packet was still copied into the store and out of it
at every hop, and the loads that followed those stores stalled. A pointer that is never copied from did better.

**Telemetry outside the packet** came with the box, so it was not timed alone. Schemes without telemetry now never touch those 192 bytes.

**Timers were lazy from the start** ([005](005-scheme-trait.md)). [038](038-fewer-instructions.md) compares them with eager ones.

## Merging links, against sorting

Each link's arrivals are in order already, so a heap of the links' heads can merge them, and nothing that is not yet due is looked at. The alternative is one
unsorted list for each node, and a counting pass over it for each window.

Merging was built in `a5ebd71`, and removed in `0f2d6bf`. Seconds for an eighth of each load, in turn, on a busy machine:

| | Sorting | Merging |
|---|---|---|
| Kestrel, `dcqcn` | 16.5, 14.6, 10.3 | 22.0, 25.8, 16.6 |
| Kestrel, `hpcc` | 14.9, 16.4, 16.3 | 28.7, 25.8, 19.0 |
| The flow file | 4.2, 3.6, 3.6 | 5.0, 4.9, 4.5 |
| Short cables, on 4 threads | 7.5, 7.4, 7.8 | 8.1, 8.7, 10.3 |

I thought that merging would at least win with short cables, where a list is scanned many times before its packets are due. It came closest there. But a queue for each link is
12,000 more places to miss the cache, and every step down a heap is a branch that cannot be predicted.

## Prefetching as the window goes

A switch's packets are prefetched in one burst, and the profile showed the burst itself stalling: 3 to 8% of the time. So I tried asking for each packet 12 or 6 arrivals
ahead of its turn instead. That was a dozen lines, and was not committed. Seconds for `hpcc`, on one thread, one run each:

| | In a burst | 12 ahead | 6 ahead |
|---|---|---|---|
| An eighth of Kestrel | 8.44 | 9.46 | 9.59 |
| `clos2048-mixed` | 6.52 | 7.11 | 7.56 |

On 32 threads they tied. Asking for lines *in order to write* (`7aa1cae`) was faster there in eight of ten pairs, by 2 to 21%, tied in one, and was 7% slower in one.
On one thread it read 1 and 5% slower, in one pair each.

## What is left

On one thread a transmission takes about 110 ns for `dcqcn` and 135 for `hpcc`. A third of that is in NICs, and no line of the code has 4% of the samples.
A switch reads each packet's own cache line. Carrying what it needs in the arrival instead looked likely to save a tenth. [It lost](038-fewer-instructions.md).

The prefetches cost readability: a dozen small `warm` methods, and one line of `unsafe`. None can change a result.
