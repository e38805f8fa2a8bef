# 1100: A switch that forwards descriptors on an express path

## The problem

After [1000](1000-a-switch-whose-ports-catch-up.md), the switch, its inboxes, the sorting and the path log took 350 to 750 instructions and 34 to 131 ns for each transmission.
The prototype takes 165 instructions, and took 28.5 ns here on its rings, where 8% of packets wait. The goal was twice the prototype: 330 instructions and 57 ns. Results had to stay the same.

**The time is within that on six of ten loads, but that is only 0.6 to 0.9 of what it was. The instructions are within it on one load of six.**

## The design

- **A descriptor** is a packet's pointer and two words with what switches read. An inbox entry and a queued packet take 32 bytes each.
- **Only keys are sorted,** and a switch reads its entries where they lie. The keys count from a little before the window, so that a bucket ends exactly with it. Entries that are not due are then moved once.
- **One loop routes a whole window** without a branch. Under adaptive routing it finds the group, and the best ports of each group are listed once for each reading.
- **A port knows for which class of packets it is plain,** so one comparison replaces the tests of faults, pauses, credits and rates.
- **The express path** borrows one priority's rows of the tables, and keeps the settings at hand. It is compiled for lossless and lossy priorities, with and without telemetry. It hands anything notable to the general path.
- **The path log** prefetches an entry as its packet passes, and updates it up to 64 packets later. Its rows are the same.
- [1101](1101-when-a-switch-prefetches.md) has the prefetching, and [1102](1102-queues-as-rings.md) the queues and the state of pauses.

## Measured

The builds ran at once on one core of a virtual Zen 4, whose other cores had a load of 60 to 100. Each pair ran once. The same build differed by up to 30% between occasions, and ratios by about 5%.
Figures are CPU ns for each transmission, by `perf`, in the functions of switches, ports, inboxes and the sorter. They include building and finishing the switches, and leave out the invariants.
"Before" is b31ad3ba, and "after" has the new loop of the NIC too. Sorting is counted for hosts too. Part of the NIC's use of its port is counted as well, wherever that was not inlined.

| Load | Before | After | Ratio |
|---|--:|--:|--:|
| `kestrel-real`, DCQCN, 5 ms | 63.5 | 52.2 | 0.82 |
| `kestrel-real`, HPCC, 4 ms | 59.9 | 54.2 | 0.90 |
| `llama-slice`, 20 ms | 34.3 | 27.0 | 0.79 |
| `moe-slice`, 10 ms | 85.9 | 54.2 | 0.63 |
| `hall-rings`, DCQCN, 100 µs | 75.0 | 49.8 | 0.66 |
| `hall-gradients`, HPCC, 200 µs | 104.7 | 85.5 | 0.82 |
| The same, sprayed | 97.7 | 57.8 | 0.59 |
| The same, trimmed | 78.4 | 48.8 | 0.62 |
| `kestrel-pinned`, DCQCN, 10 ms | 131.0 | 109.1 | 0.83 |
| 256 hosts to one, PFC alone | 360 | 261 | 0.72 |

Callgrind counted the instructions and, in brackets, the mispredicted branches. The rings are those of 256 GPUs on two planes of three tiers, where half of the packets wait and paths are logged.

| Step | Kestrel, DCQCN | Kestrel, HPCC | Rings, DCQCN | HPCC | Sprayed | Trimmed |
|---|--:|--:|--:|--:|--:|--:|
| Before | 353 (0.9) | 437 (1.6) | 739 (2.6) | 698 (3.6) | 754 (3.8) | 638 (2.5) |
| Descriptors, keys and the routing loop, with one path compiled twice | 307 (0.7) | 412 (1.2) | 648 (1.9) | 652 (2.2) | 544 (1.6) | 507 (1.2) |
| The express path in its place | 270 (0.7) | 351 (1.3) | 515 (1.5) | 539 (2.3) | 433 (1.8) | 416 (2.0) |
| With prefetching for each packet, and rings | 279 (0.7) | 350 (1.3) | 518 (1.4) | 536 (2.1) | 443 (2.0) | 419 (1.1) |

## Wrong guesses

- **That one generic path would do.** The first build compiled the general path once more for plain ports ([the patch](patches/1100-one-path-compiled-twice.patch), on 4fde65f3). It still found the egress port five times,
  and reached every setting through two pointers. On Kestrel it took 0.99 of the time under DCQCN, and 1.24 under HPCC. Its slots took 64 bytes by mistake.
- **That fewer instructions would be less time.** The express path had a quarter fewer, and took 0.99 and 1.14 of the time on Kestrel, and 0.90 and 0.99 on the hall. The gain came only with the prefetching of 1101.
- **That not touching the packet saves a miss.** It saves one line for each hop. But an entry of 32 bytes is written, read, and often read again, which costs nearly that line more than one of 16 did.
  On Kestrel 46% of the entries that a sort sees are not yet due.

## What is left

Under DCQCN on Kestrel a transmission takes 145 instructions to forward, 45 to route and 45 to sort. The core ran five to six of them in a nanosecond, so the time is now mostly instructions again.

- A packet that leaves at once takes about 150 at each switch, and its prefetches 30 more. By the listing, about a third of them move values to and from the stack, or check bounds.
- Routing takes 75 at each switch. A QP could learn its ports from an ACK and put them in its descriptors, which would serve while no route has changed. That was not built.
- With telemetry, a data packet still costs two or three lines at each hop, on pages that the TLB does not hold. That is why HPCC gained least.
- A switch that is pausing any peer takes the general path for every packet. That path and its timers are about a quarter of the switch's time on `kestrel-pinned`. Ports that hold no packet of a pausing group could stay lazy.
- The incast had to become twice as fast as 8e71031c, and is about as fast: its whole run took 0.83 of the time of b31ad3ba, which took 1.22 of the release's. It has few transmissions in a window,
  so it pays for windows, barriers and the cold state of 514 ports, and no part is over an eighth of it.

## How it was checked

`scripts/same-results` compared every table with b31ad3ba on 88 hostile scenarios after the express path, on 132 others after the rings, and on 89 more at the end. None differed, and 169 had pauses.
A test of the scheduler compares the express path with the general one under small buffers, queue limits, adaptive routing, trimming and a fault.
