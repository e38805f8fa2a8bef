# Fewer instructions, not fewer cache lines

## The problem

Kestrel's verdict took 9.6 s, against a goal of about 8. [032](032-what-a-packet-costs.md) had concluded that a packet waits for memory, and that
a tenth could be saved if switches never read the packet's own cache line.

Instructions were counted with callgrind, on 4.3 million transmissions through Kestrel's fabric, records included. Times are seconds without the
report, from three rounds in turn on a shared 32-core machine. No change altered a digest.

## The header in the arrival: lost

An arrival carried all that a switch reads, in 40 bytes in place of 32, and telemetry moved into the packet's box. Under `hpcc` switches then
touch about 9 lines in a round trip, where they had touched 25. Built in `c6eee38`, and removed in `c2295d0`.

| | Boxed | In the arrival |
|---|---|---|
| Instructions for a transmission: `hpcc`, `dcqcn` | 896, 879 | 947, 962 |
| Both schemes, 32 threads | 11.99, 9.88, 10.29 | 11.85, 10.23, 10.95 |
| `hpcc`, 32 threads | 7.46, 6.35, 6.25 | 8.73, 7.09, 6.40 |
| An eighth of `hpcc`, one thread | 8.42, 9.43, 8.43 | 10.32, 10.55, 9.02 |
| An eighth of `dcqcn`, one thread | 7.67, 8.56, 8.38 | 8.62, 9.71, 9.17 |

**I had guessed wrong.** The lines that it saved were being prefetched anyway. Every move of a packet became nine fields in place of two, and time rose with the
instructions. Packing the header into words might have won back a third of those, which would have been a tie at best, so that was not built.

## So count instructions

A quarter of them only moved an arrival about: into the outbox, out of it into an inbox, into the calendar, and through four passes of sorting.

| Step | Commit | `hpcc` | `dcqcn` |
|---|---|--:|--:|
| Before | `7a2138e` | 896 | 879 |
| A node puts what it sends straight into the receiver's *tray*. The calendar is told once a window, and sorting has a pass less | `10de202` | 821 | 788 |
| Only the line of telemetry that is to be written is prefetched, without a branch. A switch's timers are looked at again only if a packet had to wait | `13a5bb7` | 791 | 770 |
| A packet that comes in order takes a short way through the NIC, with fewer calls | `f53dabb` | 760 | 734 |

| | Before | After all three |
|---|---|---|
| Both schemes, 32 threads | 11.66, 10.16, 9.65 | 9.38, 9.74, 8.84 |
| `hpcc`, 32 threads | 6.30, 6.20, 6.08 | 5.41, 5.29, 5.47 |
| An eighth of `hpcc`, one thread | 9.07, 8.48, 8.25 | 7.85, 7.00, 6.97 |
| An eighth of `dcqcn`, one thread | 7.82, 7.28, 7.18 | 8.62, 6.95, 6.62 |
| `clos2048-mixed`, `hpcc`, one thread | 6.59, 5.73, 5.78 | 5.44, 4.34, 4.91 |
| **An eighth of Kestrel on short cables** | 3.41, 2.50, 2.48 | 3.08, 2.95, 2.86 |

Fifteen per cent fewer instructions gave about as much time.

**What it cost.** Short cables became slower. Their windows hold a few arrivals each, and I had made the sorter move all that waits, and dropped the
prefetch for a switch's first few packets. Both are mended, and [040](040-threads-again.md) has the figures. Trays are in the model crate, though only engines need them, and
`Telemetry` is laid out by hand where it had been a `SmallVec`.

## Timers: lazy against eager

A scheme's ticks are run when its connection is next looked at ([005](005-scheme-trait.md)). Running each when it falls due was built in `f48e20e`, and removed in `d79e033`.
Both give one digest. These are on one thread of a busy machine, with an eighth of each load:

| `dcqcn` | Lazy | Eager |
|---|---|---|
| Instructions for a transmission | 733 | 743 |
| Kestrel | 15.7, 14.1, 16.3 | 15.2, 14.1, 14.7 |
| Kestrel, under `dcqcn-paper` | 14.8, 14.8, 13.5 | 11.6, 13.5, 16.4 |
| The flow file of chains | 2.90, 3.45, 3.05 | 3.13, 3.88, 3.75 |

On Kestrel they cannot be told apart, which I had not expected: a busy connection sends many packets between two ticks. Lazy ticks pay where many connections are idle.
