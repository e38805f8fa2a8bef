# 180: The cache lines of a transmission

## The problem

On one core, Kestrel took 257 ns for each link transmission under DCQCN. The same load on 256 hosts took 117 ns. So more than half of
the time went to waiting for memory. A window of 1.25 µs visits every host for about three packets in and three out, and the state of
2,048 hosts does not fit in a core's 1 MB. With 16 QPs for each peer it took 550 ns, of which 29% was in the NIC's send path and 7% in
looking up the receive state.

## How it was measured

A driver simulated the start of each scenario on one thread, with set-up and the workload, but without writing records. The figures are
CPU nanoseconds for each transmission. The machine was busy, with a load of 20 to 40 on 32 cores, so the programs of one row ran at the
same time. Two runs of one program differed by up to 25%, and a difference under 10% within a row means nothing.
Instructions are from cachegrind. After each step, 66 small runs had the digests of the unchanged program. They cover all 13 schemes,
the profiles, faults, deadlocks, spraying and trimming.

The builds were made as other work landed, so later columns also hold gains in the workload. That matters most for the sprayed row.
The last column was built in 12 code units, and the first two in one.

| Load | Before | Fewer lines (this entry) | And bursts ([181](181-bursts.md)) |
|---|--:|--:|--:|
| `kestrel-real`, DCQCN, 2 ms | 221 | 153 | 99 |
| `kestrel-real`, HPCC, 1.2 ms | 227 | 198 | 162 |
| `kestrel-split`, 1.5 ms | 411 | 221 | 155 |
| `llama-slice` with almost no computation, 0.5 ms | 188 | 135 | 77 |
| 2,048 GPUs of `hall-16k`, sprayed, 0.2 ms | 701 | 711 | 583 |

An earlier pair of runs gave 228 to 168, 240 to 237, 517 to 273 and 240 to 119 for the first four rows and two columns.

## What was changed

These were built together, so their times are not known apart. What each saves was counted from the layout.

| Change | Cache lines before | After |
|---|--:|--:|
| A port keeps only the low bits of three counters, and moves what faults need to its cold part | 2 | 1 |
| A QP's fields for sending are adjacent, and it caches the end of its message and its pacing delay | about 9, and 2 in other allocations | 3 |
| The receive state is in an open-addressed table, beside its key | 2 to 4, found one after another | 1, prefetched from the packet |
| An ACK's telemetry is copied and prefetched only as far as its hops reach, for one hop | 3 in the packet, 4 in the QP | 1 and 2 |

- `Scheme::ignores_sent` lets the NIC leave the scheme's state alone when it sends. Its default is false, so a scheme that does not know of it is right.
- The send path is written once, with a constant parameter that compiles out selective repeat, credit, spraying and work requests.
- Port and pacing timers are single integers, which the heap compares without branches.
- A data packet whose ACK is coalesced returns to the event loop at once.

## What was guessed wrong

- A flag in the port's line was meant to keep two rare queues out of the cache. The compiler loaded a queue's length before it tested the
  flag, and that one load took 4% of all time. The test is now in a function that is not inlined.
- The prefetching of a host began by following a pointer in its slot, which was itself not prefetched. That took 2 to 4%.
- HPCC was expected to gain as much as DCQCN. It gained far less, because it is bound by instructions: see [182](182-switches-and-the-roofline.md).
