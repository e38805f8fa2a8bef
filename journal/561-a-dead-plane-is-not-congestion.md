# A dead plane is not congestion

## The problem

A QP that sprays has one window for all its ports. The packets that a dead plane took shrank that window, so [a dead port cost some schemes far more than others](bugs/one-dead-port-of-eight-triples-a-transfer-under-swift.md).
On a lossless priority the QP learns of the loss and of the dead plane together. On a lossy one it finds the loss first.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Guess from the ports that have returned no ACK | With a small window, one packet that a full queue dropped looks the same |
| Tell the scheme only when the ports' probes have been answered | Every response to real congestion would come a round trip later |
| **Tell the scheme at once, and undo that if a plane is dead** | Chosen. TCP does the same after a spurious timeout (RFC 4015) |

The QP saves its scheme's state at the loss. A port that is silent after two base round trips may only be congested, so it gets a probe that overtakes all data. If that is unanswered too, and another port works, the state is restored.
This happens once for each use of a dead port, so a plane that stays dead excuses no later loss. What the scheme learnt of congestion in those four round trips is forgotten with the loss.

## Results

One message of 64 MiB crosses eight planes of 100 Gb/s. These are its times with one of the receiver's links down, over its time with all eight. The best possible is 1.14.

| Scheme | Lossy, before | After | Lossless, before | After |
|---|--:|--:|--:|--:|
| `swift` | 3.53 | 1.20 | 1.63 | 1.14 |
| `dctcp` | 1.71 | 1.20 | 1.85 | 1.37 |
| `nscc` | 1.14 | 1.14 | 1.31 | 1.31 |
| `dcqcn`, `dcqcn-window` | 1.14 | 1.14 | 1.14 | 1.14 |

A lossless QP waits 18 base round trips before it knows of the dead plane, and a small window stands still for most of that time. We left that wait as it is.
