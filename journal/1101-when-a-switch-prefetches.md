# 1101: When a switch prefetches

## The problem

The express path of [1100](1100-a-switch-that-forwards-descriptors.md) at first gained no time. On Kestrel, about 29 of its 79 ns for each transmission were spent at loads of ports, queues, PGs and inboxes, and in the prefetches themselves.
Each window prefetched all ports and queues in one burst, and [most of those were dropped](1121-prefetches-that-are-dropped.md).

## What each prefetch gains

Figures are ns for each transmission, measured as in 1100. The builds of a column shared one core, and differences under 3 ns are noise. These used `prefetchw`.

| Added in turn | `kestrel-real`, DCQCN | `hall-gradients`, DCQCN |
|---|--:|--:|
| The switch before 1100 | 85.9 | 124.1 |
| The express path, with no prefetch of ports, queues or PGs | 86.5 | 104.1 |
| Each packet's two ports, as it is routed | 74.9 | 95.3 |
| Its queue and its PG, five packets ahead | 69.8 | 93.6 |
| The end of the peer's inbox, as far ahead (chosen) | 66.3 | 89.8 |
| The same, with real loads of all ports in place of the first | 73.7 | 96.2 |

With `prefetcht2`, which is not dropped, bursts were tried again. [A patch](patches/1101-switches-for-each-prefetch.patch) has a switch for each.

| Try | Kestrel | Hall |
|---|--:|--:|
| As chosen above | 60.7 | 91.1 |
| The switch's own inbox before it is sorted (chosen, and in the next three rows) | 59.5 | 88.6 |
| All ports at once | 60.7 | 89.8 |
| All queues and PGs at once | 60.1 | 89.9 |
| The ends of all peers' inboxes at once | 64.4 | 88.6 |
| The next switch's inbox, in place of its own | 60.4 | 88.3 |

Three changes together took `kestrel-pinned` from 109.5 to 101.2, and left `kestrel-real` as it was. The general path prefetches as the express path does, a CNP's counters are prefetched as it is routed,
and a port whose timed wake has fired no longer counts as waiting. Prefetching the ports before a reading of adaptive routing, and skipping idle ones, took a reading from 8.1 ns to 4.3 on the hall, on different occasions.

## What lost

- `prefetchw` for each packet and `prefetcht2` for the rest: within 1.5 ns on four loads.
- Prefetching a queue and a PG only if the port is busy: 0 to 1.4 ns slower on three loads. [The patch](patches/1101-prefetching-by-guess-and-for-pauses.patch) has this and the next.
- Putting the state of pauses in adjacent lines, and prefetching it at a pause's first step: 279 against 290 ns on the heavy incast, which is within that load's noise.
- Loading all the telemetry of a window in two passes before the first packet: 14 ns in those passes alone, since nothing ran meanwhile.
- Loading the packets that carry telemetry as they are routed, and sorting a host's inbox with one copy less: from 0.7 ns faster to 2.6 slower on four loads. [The patch](patches/1101-packets-prefetched-while-routing.patch) has both.
