# Making the figures of estimates right

## The problem

[The gaps](530-gaps.md) made wrong marks unsure, and left the figures as they were.

## Timeouts after a fault

Each row has 24 runs of 16 hosts under DCQCN, with the fault 61 µs later in each. The cells count the runs that waited for NCCL's timeout of 4.3 s.

| Load and fault | Packets | Sampled, before | Sampled, following its windows | Runs in which that agrees with packets | Fluid |
|---|--:|--:|--:|--:|--:|
| Ring, flap | 6 | 0 | 3 | 17 | 0 |
| Ring, crashed spine | 8 | 0 | 9 | 15 | 0 |
| All-to-all, flap | 6 | 0 | 5 | 21 | 0 |
| All-to-all, crashed spine | 6 | 0 | 4 | 20 | 0 |
| Sprayed all-to-all, flap | 21 | 22 | 22 | 21 | 0 |

Leaving the timeouts out agrees with about as many single runs, but is always too good. Following the windows gives about the right share of stalled runs, which is what several seeds and the cost of failures go by. We chose that.

We did not let the fluid model draw such timeouts. Its figures rank settings, and its intervals would lose their lower ends.

## Headroom

The cells are means over eight switch latencies.

| Rule | Least bus bandwidth of a tree beside a checkpoint | Collective with slow receivers |
|---|--:|--:|
| Packets | 27.6 GB/s | 4.8 ms |
| c35146c9: an XON goes only by the threshold | 25.4 | 7.7 |
| A round trip of bytes must leave first | 14.8 | 6.9 |
| What came after the threshold must leave first | 20.3 | 7.4 |
| **That, and it takes nothing of the pool** | 21.1 | 8.8 |

The last row has the packet model's rules. The rule of c35146c9 ends [long pauses](531-order-and-timing-in-queues.md) eight times too soon. The second case is worse under the chosen rule, and we have not found why.
Over 2,400 drawn scenarios, the changes of this entry together took the mean error of the share of time paused from 0.37 to 0.32 points.

## What is still wrong

The marks of all these cases are unsure.

| Cause | Case | Packets | Fluid | Sampled |
|---|---|--:|--:|--:|
| Luck decides a timeout | A flap under a ring, two cases | 4.3 s | 7.5 and 18 ms | 7.3 and 18 ms |
| | A crashed spine | 860 ms | 0.26 ms | 430 ms |
| No packet is lost at a fault | A failed link under spraying | 430 ms | 0.2 ms | 430 ms |
| | Drops at a dead host | 10,060 | 0 | 10,060 |
| Headroom never runs out | Reads, three seeds | 68 to 70 ms | under 1 ms | 67 ms on one, else 1 ms |
| | A ring beside them | 2.2 s | 2.1 ms | 2.2 ms |
| | Overflow on long links | 1,420 | 0 | 1,200 |
| Flowlets never overtake | A gap of 32 µs | 4.3 s | 2.8 ms | 2.9 ms |
| Paths are merged or chosen freely | Two entropy values | 7.7 ms | 4.1 ms | 4.1 ms |
| | Eight flowlet entries | 3.0 ms | 1.3 ms | 1.3 ms |
| | Two lost spines | 2.2 ms | 1.4 ms | 1.4 ms |
| Feedback has no queue of its own | Time paused, with CNPs behind strict data | 49% | 0 | 0 |
| | ACKs behind strict data | 2.0 ms | 86 µs | 406 µs |
| | Grants of a small weight | 334 µs | 99 µs | 101 µs |
| | Slowdown with large grants | 21 | 4.9 | 4.9 |
| Single packets decide | `nic.repace = false` | 34 ms | 2.1 ms | 2.1 ms |
| | A jumbo frame at 1 Gb/s | 111 µs | 7 µs | 17 µs |
| | Lossy go-back-N, two cases | 336 and 50 ms | 205 and 19 ms | 169 and 19 ms |
| XOFF is under two steps | A tree beside a checkpoint | 27 GB/s | 21 GB/s | 21 GB/s |
| | Slow receivers | 4.8 ms | 6.5 ms | 6.3 ms |
| Windows | Peak buffer of an all-to-all | 57 kB | 0 | 900 kB |
| | Queues that fill together | 33 MB | 31 MB | 21 MB |
| HPCC's rates do not drift | Repeated reads | 104 µs | 46 µs | 54 µs |
