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

On `kestrel-pinned` the loop took 530 instructions and missed a 512 kB cache twice for each transmission. Under heavy pauses nearly all the time went to one record: each XOFF walked all queues to list those that held its packets.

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
