# A NAK for each overtaken packet

## The problem

[One early cut](810-the-cut-that-costs-sixteen-timeouts.md) made a read take 4.4 ms, where the cuts that `--survive link` chose gave 0.6 ms. That looked like 16 timeouts of 262 µs.

## What it was

`port_priorities` showed that the two late senders had no timeout at all. They had received 9 and 10 NAKs.

Our first guess was DCQCN, which had cut one of them 17 times, to 9 Mb/s. But its trace shows 50 Gb/s again at 428 µs, and no packet until 4,388 µs. Nine losses were signalled between 211 and 271 µs, while the QP sent nothing.

When the routes changed, the QP's later packets took another path, and reached the receiver mixed with earlier ones. A receiver sends a further NAK if a packet beyond the gap has a lower offset than the one before,
because that shows that the sender has gone back and lost the missing packet again. An overtaken packet met that test too. The sender counted each NAK as a failed try and doubled its random back-off, up to
the limit of 256 round trips, or 4.2 ms. So the model was wrong, and not the search. A RoCE receiver sends one NAK for a gap.

## The options

| Option | Why or why not |
|---|---|
| The sender ignores a NAK that answers a packet from before its last retry | The receiver would still count NAKs that no NIC sends. Not built |
| The receiver never sends a second NAK | Every lost retransmission would cost a timeout, which changes all lossy runs. Not built |
| The receiver compares only packets in the order in which they were sent (chosen) | Packets carry their time of sending already. Nothing changes unless they are reordered |

## The result

We cut each of the 24 links at 5, 10, 15, 20, 30 and 60 µs, on the same seed.

| | The three slowest reads | Cuts that miss 2 ms |
|---|---|--:|
| Before | 4.41, 3.68 and 3.21 ms | 3 of 144 |
| After | 0.61, 0.61 and 0.59 ms | 0 of 144 |

The search's cuts are still chosen and not exhaustive.

## The cost

Digests change where go-back-N meets reordering, which is after a change of routes or with flowlets. The pinned scenario has a link failure, so most of its digests were renewed. Without that failure,
all twelve schemes have the same digests as before.
