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
