# A switch whose ports catch up

Every packet that waited in a switch set a timer, and all timers passed through one heap. This page has the design that replaces that.

## What the switch cost

These are from a busy machine, on one thread. A transmission is one packet on one link, whoever sent it.

| Load, under DCQCN unless marked | The switch's loop, ns for each transmission | Deciding to pause |
|---|--:|--:|
| `hall-rings`, 150 µs | 79 | 0 |
| `hall-alltoall`, 1 ms | 121 | 0 |
| `kestrel-pinned`, 4 ms | 122 | 20 |
| 256 hosts to one, PFC alone | 282 | 9,281 |

On `kestrel-pinned` the loop took 530 instructions and missed a 512 kB cache twice for each transmission. Under heavy pauses nearly all the time went to one record: each XOFF walked all queues to list those that held its packets. That [record](981-recording-what-set-a-pause-off.md) is newer than 8e71031c, so the gain from mending it is no gain over that release.

## The roofline

A packet must be read, counted at two ports, routed, timed and written to the next inbox. That is about 90 instructions, and one line of each of its two ports. One that waits must also be
stored, charged, loaded and released, which is about 80 more instructions and three more lines. Whether it waits cannot be predicted. If half wait, the floor is 130 instructions and about one wrong guess of a branch,
or 18 ns at three instructions a cycle. The prototype, with one priority and no faults, took 165 instructions and 29 ns, with its inboxes and sorting.

## The one change to the model

ECN marks and PINT drew from one random stream for each switch, so each draw depended on the order in which all ports had sent. A port now reads a stream of its own, at the count of the bytes that it has sent, and so needs no state for it.

Nothing else ties the ports together. Spraying and trimming draw as packets arrive, and those stay in order. A departure makes no record. Adaptive routing and the samples of queues read all ports at known times.

## The design

- **A port catches up when a packet is routed to it.** It then sends all that was due before, each packet at its own time. All ports catch up at the end of a window, so checkpoints, invariants and hand-overs see what they always saw.
- **Until then the buffer's counters are too high.** Admission only gets easier as they fall, so a packet that fits by them does fit. If it does not, all ports catch up and the question is asked again.
- **Departures commute, unless the switch is pausing a peer or has a control frame to send.** Only then do ports have timers, and send in order of time.
- **Anything rare makes all ports catch up first:** a fault, a timer of PFC, a control frame, an urgent packet, a sample, a reading of adaptive routing.
- **Peaks stay exact.** A counter that is too high can show that there is no new peak, but not that there is one. While queues grow, nearly every arrival may be one. So such arrivals are noted, each late departure is taken off those that it preceded, and all ports catch up once for many.
- **An XOFF looks at each queued packet only once,** however many pauses that packet sees.
- **A packet is routed five packets before its turn,** if ECMP or a lone candidate decides that. Its two ports, its queue and its PG are prefetched then. A change of routes discards what was found ahead.
- **The state is smaller.** A queue with its peak takes half a cache line, a PG with its watermark one, and a slot a quarter. A packet that waits touches five lines of the switch, and touched nine.

## What each change gains

The figures are the CPU time in the switch's own functions, in ns for each transmission, without the path log and the invariants. The builds of one row shared one core, on a machine with
5 to 20 runnable threads for each core. So misses of the cache count for more than on a quiet machine, rows cannot be compared, and differences under 5% are noise. Each was measured once.

| Load | Before | Lazy ports and smaller state | And routing ahead | Gain of the whole run |
|---|--:|--:|--:|--:|
| `kestrel-pinned`, DCQCN | 147 | 140 | 117 | 7% |
| `kestrel-pinned`, HPCC | 140 | 138 | 118 | 8% |
| `hall-rings` | 77 | 72 | 60 | Not measured: the slice was mostly its start |
| `hall-alltoall` | 127 | 130 | 103 | The same |

The final build gave these, with the same digests. The slices of the hall were so short that their whole times are mostly their start.

| Load | The switch, before and after | The whole run, before and after |
|---|--:|--:|
| `kestrel-pinned`, DCQCN | 133, 109 | 238, 210 |
| `kestrel-pinned`, HPCC | 133, 113 | 249, 222 |
| `hall-rings`, DCQCN | 75, 59 | |
| `hall-rings`, HPCC | 90, 80 | |
| `hall-rings`, trimmed | 80, 66 | |
| `hall-rings`, sprayed | 83, 83 | |
| 256 hosts to one, PFC alone | 1,850, 142 | 2,226, 367 |

Spraying gains nothing, because its port is drawn only at the packet's turn.

| Change, by itself | Without | With |
|---|--:|--:|
| Not walking the queues, with all other changes but the last form of routing ahead: 256 hosts to one, PFC alone | 2,592 | 158 |
| Lazy wakes against timed ones, all else equal: `kestrel-pinned` under DCQCN, under HPCC, and `hall-rings` | 134, 153, 68 | 128, 149, 67 |
| Candidates for peaks against catching up at once: `kestrel-pinned` under DCQCN, and under HPCC | 128, 146 | 128, 149 |

The incast's whole run became 6 to 8 times as fast. Its cost had grown with the depth of the queue: 2,900 ns for each transmission with 8 MB from each host, and 10,000 with 32 MB.

**Laziness gains only 1 to 4% of the switch,** and the candidates gain nothing that these loads show. They remain because catching up at once scans every waiting port for each arrival while many queues grow, and no load here had many that grow for long. That was not measured.

## What lost

[A patch](patches/1000-batches-and-switches-for-each-try.patch) has these, and a switch for each comparison above.

- **Routing in batches of 32, with their prefetches issued together,** gained nothing under DCQCN and lost 8 to 19% under HPCC. The batch waits for its misses, and nothing else runs meanwhile. Batches of 8 with the prefetches spread out gained 7 to 17% on Kestrel and nothing on the rings.
- **Prefetching all ports at the start of a window** adds nothing once each packet prefetches its own. Those ports missed the cache even after it. It remains only where routing is not by ECMP.
- **Routing 3 or 6 packets ahead, and prefetching 14 or 24 ahead,** are all within noise of each other.
- **The lazy switch on packets that travel by value** took 150 ns where the earlier engine took 135.

## What is left above the roofline

The switch is about 1.2 times as fast without pauses, and the goal was three. It is still at three to six times the floor.

- **Instructions:** 450 for each transmission of `kestrel-pinned`, from 530, counted with batches. They are spread thin. A packet that leaves at once took about 290 at each switch in the first lazy build: roughly 40 in the loop, 60 to route, 40 to enter the next inbox, and the rest
  in counters and in some twenty tests for features that the prototype lacks. Each test reloads what it needs, because the compiler cannot tell that a write to an inbox leaves the switch alone.
- **Wrong guesses of branches:** 2.7 for each transmission in a simulation of a simple predictor, as before. Laziness trades the heap's for those of catching up.
- **Misses:** 1.9, as before. The largest is the packet itself, about 20 of 67 ns on `hall-rings`. A switch reads only 16 bytes of it, so a copy of those in the inbox would spare most packets that miss. That was not tried.
- **Under heavy pauses** the frames and timers of PFC now take about a third of the time of switches and ports. An XOFF sets two that are nearly always out of date when they fire. Dropping them would change the model, because a switch checks for XON at each.

## Wrong guesses

- That the timers were the switch's main cost. Few packets of the rings wait at all, and on Kestrel the heap is small.
- The first candidates took a late departure off later candidates too, whose counters had lost it already. The check of every subtraction caught that at once.

## How it was checked

`scripts/same-results` compares every table with the engine before, on hostile scenarios in all placements. None of 181 differed, of which 108 had pauses. A test of one switch gives it the same arrivals in windows of 1 and of 500, and compares all that it sends and records.
