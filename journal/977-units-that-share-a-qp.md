# Units that share a QP

In case 971212, two jobs have all-to-alls among some of the same hosts, on a congested chain of switches. One job's collective took 71 to 79 ms with packets, and 33 ms in the fluid model.

The jobs share the QPs between those hosts. With packets, one keeps two slices posted and the other four, so they get a third and two thirds of a QP. The fluid model posts a whole transfer as one unit.
The second job's 128 KiB waited for 24 ms behind the first one's 1 MiB, and the first job ran almost as if it were alone.

A QP for each job would give the pair two congestion windows, and single slices would be slow. Neither was tried. A QP's bytes are not told apart, so a new message only moves the offsets at which it and the waiting
units end. Each gets one window in every round. Traffic of one tag keeps its order.

| | The collective in ms |
|---|--:|
| Packets | 71 to 79 |
| Whole units in order | 33 |
| Interleaved | 57 |
| And the QP's rate limited by the sum of the windows, and not by twice one of them | 65 |

A hand-over knows only the offsets. It gets the QP's total right, but can count some bytes of one interleaved message for the other.
