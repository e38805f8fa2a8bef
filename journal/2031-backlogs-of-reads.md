# Backlogs of reads

## The problem

Reads and writes are posted whether or not the earlier ones have ended. If other loads leave a QP about the rate that it needs, its backlog is the difference of two rates. An error of 40% in one of them then gave [a figure that was 25 times too long](bugs/fluid-nscc-reads-on-the-qps-of-an-all-to-all-are-25-times-too-slow.md), and under HPCC one that was 9 times too short. Both marks were sure.

[Journal 993](993-reads-behind-long-messages.md) allowed only for waits behind another load.

## The change

The fluid pass follows the reads and writes of each QP as if it were slower and faster by a factor. That is the measured width of a read's time, which is about 2. A QP counts as busy from one unloaded round trip after a posting until its ACK.

- A slower QP falls behind while the fluid one is busy, and catches up while it is idle. So only a QP that is busy for over half of the time drifts far.
- A faster one can be rid of the whole wait, but no more than it has gained since the QP was last idle.

An operation gets only what it inherits from before it was posted, since the width covers its own time. A percentile is now taken over all operations, and not only over those that wait. A run with one load has no such allowance, since no other traffic decides its share.

| Other choice | Why it lost |
|---|---|
| The error of a long transfer, 35%, as in journal 993 | It was worked out by hand for 550 and 600 reads, and left both marks sure and wrong. One QP's share is less certain than the end of a collective |
| A gap that takes both ends away | No overloaded QP could then surely fail |
| ACKs that cover 16 KiB in the fluid model | It mends only NSCC, and needs new widths. It was not built |

[A load's slowdowns](bugs/slowdowns-of-reads-allow-for-no-backlog.md) are stretched as the same percentile of its times is.

At first the faster QP also gained the factor by which its packets are shorter than full ones. That went when [the fluid model's weights of short messages were undone](bugs/estimates-share-a-nic-by-bytes-so-small-messages-never-queue.md).

## The result

Four ranks of an all-to-all answer reads of 4 kB. The cells are medians in µs, with the fluid engine's intervals. The last column was measured with those weights, which changed the share of these reads by 2%.

| Scheme and reads | Packets | Before | After |
|---|--:|---|---|
| `nscc`, 400 | 22 | 398 (183 to 923) | 341 (6 to 2,049) |
| `nscc`, 500 | 30 | 928 (454 to 1,864) | 890 (6 to 3,148) |
| `nscc`, 700 | 473 | 2,730 (1,269 to 5,771) | 2,996 (479 to 7,346) |
| `hpcc`, 400 | 251 | 29 (12 to 63) | 32 (5 to 1,224) |
| `hpcc`, 500 | 542 | 95 (46 to 196) | 136 (5 to 1,689) |
| `dcqcn`, 500 | 202 | 734 (291 to 1,469) | 552 (1 to 2,592) |
| `swift`, 400 | 40 | 42 (18 to 98) | 42 (4 to 1,467) |

Of 18 such cases, 11 intervals missed the packets' figure before. One still does, by 1%, and its mark is right. The last row shows the cost: a mark that was sure and right is unsure.

## Drawn scenarios

`validate fluid --seed 1001 --scenarios 60 --halls 0` has 624 figures. It ran with this change and with the weights of short messages, but before the factor for short packets and the moving of a QP that keeps its turn.
An error is the logarithm of the distance from three packet runs. No interval missed them, and no run broke physics. The widths were not renewed.

| Engine | Mean error before | After | Sure marks of 928 before | After |
|---|--:|--:|--:|--:|
| Fluid | 0.1268 | 0.1269 | 65 | 65 |
| Sampled | 0.0502 | 0.0506 | 281 | 281 |
| Sampled as a large run is | 0.0632 | 0.0635 | 250 | 249 |

## What is left

- [A backlog of short packets](bugs/estimates-share-a-nic-by-bytes-so-small-messages-never-queue.md) is not allowed for, since their QP is hardly ever busy in the fluid model.
- No figure of flows or of background messages has such an allowance.
