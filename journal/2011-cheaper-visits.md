# Cheaper visits

The goal was to halve the cost of the fluid pass's visits of NICs, lanes and QPs. **It is missed: the changes here take about a tenth off the whole pass, of which visits were 40% to 65%.**
[Journal 2010](2010-the-roofline-of-visits.md) shows that nearly all visits are needed, and that their cost lies in hundreds of places. Every change keeps the hash of the records, on the halls below and on 74 small cases.

## What each gains

The cells are CPU-seconds before and after, of the first 10 ms of `hall-crowded` under `dcqcn` without its fine-tuning jobs. About a quarter of each is set-up. The builds of a row ran at once on one core of a busy machine, three times.
Other work landed between the rows, so they do not add up to one column. Differences of 1% are within the noise.

| Change | The three pairs | Gain |
|---|---|--:|
| A step walks each lane once to prefetch, and not six times. Later stages go by lists of slots (`sweep.rs`) | 20.1, 19.7; 21.2, 21.4; 21.2, 20.7 | 1.0% |
| The arbiter takes three passes for each event, and not six | 19.7, 19.7; 21.4, 20.4; 20.7, 20.5 | 2.2% |
| A QP has a copy of its next message's figures (`qp/next.rs`) | 19.7, 19.3; 20.4, 20.4; 20.5, 20.8 | none |
| Each visit prefetches one later QP, in place of a burst for each NIC (`lookahead.rs`) | 18.1, 17.7; 15.9, 15.5; 16.1, 15.7 | 2.6% |
| 48 NICs send in a row, between the workloads of their domains | 17.7, 17.4; 15.5, 15.2; 15.7, 15.5 | 1.5% |
| The fields of every visit fill 7 lines, and a lane keeps its link's capacity | 16.3, 16.2; 14.6, 14.3; 15.5, 15.6 | 0.9% |
| A watch is built in registers, and a lane divides when it settles | 16.2, 15.9; 13.5, 13.4; 15.5, 15.6 | 0.8% |
| Equal shares take one pass, the test of a link has no check of bounds, and a delivery is a call | 15.0, 15.2; 13.2, 12.9; 13.0, 12.8 | 0.7% |

The third gained 2.7% in one pair on the first 3 ms of the whole hall. At first it made `hpcc` slower, where 7% of the samples waited for a message that was no longer prefetched. So a QP also knows the kinds of its messages.

A QP now takes 704 bytes in place of 1,152, nearly all because its scheme's state lies apart. Its list of messages begins with room for one and not for four, and has room for two on average at the end of `hall-crowded-short`.

## What failed

**Settling while sending.** On a route without a congested link, a visit that ends no message only moves its offsets. A QP whose links were clear last time did that at once, and the later phase read one line of it, to check those links. If one was congested, the QP took its step back.
That spares six lines in the best case, but adds a test to every visit and a miss to every wrong guess. These are CPU-seconds without and with it, once each.

| Run | Without | With |
|---|--:|--:|
| `hall-crowded-short`, `sprayed` | 30.7 | 30.5 |
| The first 45 ms of the hall above, `dcqcn` | 42.0 | 42.0 |
| The same, `sprayed` | 21.5 | 21.4 |

The commit "a QP whose route was clear settles as it sends, and the last phase only checks its links" has it, and it was removed. It may do better where 12 runs share the memory's bandwidth, which was not measured.

| Other tries | Result |
|---|---|
| [Prefetching QPs into the first-level cache](patches/2011-prefetch-into-the-first-level.patch), at once or as a second stage | −1.4% to +0.8% on three runs |
| An order of a message's fields by which its last byte needs one line, in "sending the last byte of a message reads one line of it" | 7.3, 7.4 s and 7.4, 7.4 s on `hall-alltoall` |
| Leaving out the last stage of prefetching, before sending or before settling | 3% to 8% slower |

We expected 3% from the copy of a watch and the divisions, since they had that share of the samples. The samples moved on to other places, and the time hardly changed.

## What stands in the way

- **Fewer visits need an approximation.** Rounds end at half of a message and at 100 µs, and a lane has none for 300 µs after a mark. Two thirds of the dense job's visits are outside rounds, though 70% have a clear route. Longer or bolder rounds could remove many, and would have to be tried on the corpus.
- **One visit for both phases** would settle a step and send the next. A delivery can make a message due in that next step, so only lanes that deliver nothing could do so, and the links' sums would need two copies. It would save cache lines, and settling while sending shows how little those are worth here.
- Prefetching still takes 450 instructions for a visit, with the hosts', and 11% to 15% of the samples wait in its instructions.
- Of the 1,411 MB of `hall-crowded-short` under `sprayed`, QPs take 461 and their messages 141. Nearly all belong to collectives, and so cannot sleep. A sixth are members of bundles that never send. A smaller kind of QP for those, and 24 bytes less for all, would save about 100 MB.
