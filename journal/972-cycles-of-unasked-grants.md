# Cycles of unasked grants

In case 860050, two all-to-alls run under RCCC with 56 QPs on each link. Sixteen packet runs, 1 ns apart, fill 2.6 to 5.9 MB of a leaf's buffer. The fluid model had no queue at all.

## Cause

The queues form at the start of the second all-to-all. The first ends at about 340 µs for some ranks, and at about 380 µs for others. Every NIC then sends to the early ones, on credit that it got while it was idle.
Under `pfc-only`, all ranks end at 324 µs.

An RCCC sender asks for what it lacks, divided by the QPs that wait for its link. Here that is under a packet, so the QPs live on unasked grants. A receiver gives those to all its QPs in turn, and
such a *cycle* takes 56 × 4 packets, or 38 µs. The transfers end in clusters at 300, 340 and 380 µs. With `grant_packets` of 1, 4 and 16, the ranks end up to 23, 53 and 86 µs apart.

## Tries

| The last message of a QP that lives on unasked grants | The deepest queue, in MB |
|---|---|
| With packets, on six seeds | 0.9 to 1.6 |
| Waits for the end of its link's cycle, whose phase is random | 0.07 to 0.12 |
| Waits a round trip, and a whole cycle if a coin for its receiver says so | 0.7 to 2.6 |

The first spread the ranks evenly, and a rank has two links, so the skew was small. The second has the clusters, but its peak buffer ranged from 1.0 to 3.4 MB by the luck of the coins.
An estimate should show the usual luck, so exactly half of the receivers are now late. That share was chosen, and not derived. A QP that has been idle for enough cycles has its credit already, and does not wait.

| | Peak buffer in MB, with packets | Fluid | Collective in µs, with packets | Fluid |
|---|---|--:|---|--:|
| The case, before | 3.5 to 5.9 | 0 | 394 to 395 | 325 |
| The case | 3.5 to 5.9 | 2.6 | 394 to 395 | 365 |
| `grant_packets = 16` | 2.6 to 7.4 | 5.8 | 425 to 432 | 486 |
| `grant_packets = 1` | 0.63 to 0.69 | 0.11 | 356 to 363 | 336 |
| `nic.qps = 8` | 0.52 to 0.78 | 0.08 | 382 to 390 | 369 |
| 4 MiB | 0.21 to 0.26 | 0.06 | 116 to 122 | 115 |

Peaks of under a step's bytes are still too low. With `nic.qps = 8`, two of six seeds have a queue of 1.9 MB with packets, which the fluid model lacks.
Simulating each grant would need the receiver to visit its idle QPs, and was not tried.
