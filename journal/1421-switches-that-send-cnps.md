# 1421: Switches that send CNPs

## The problem

Whether senders can back off before an incast fills the buffer depends on how soon they hear. The model's earliest signal went through the queue, on to the receiver and back.
Huawei and Asterfusion sell switches that send the CNP themselves.

## The choices

We could read only the beginnings of the vendors' pages, and a summary of the IETF's draft. None gave an interval or a delay. Only the chosen options were built.

| Question | Chosen | The other option |
|---|---|---|
| When to decide | As the packet joins its queue. It is the best case, so a negative answer holds for every product | As it leaves. Departures are lazy, and one that sent a packet from another port would have to be timed always |
| The receiver's CNP | It sends none, unless `receivers_too` is set | Clearing the mark, as the draft does. REPS and the counters of marks would then see no congestion |
| The priority | It must be lossy, as for trimmed packets | A lossless CNP would have no ingress port to be charged to |
| The fluid model | It refuses the setting | It follows marks to the receiver, and no window has tested it otherwise |

## Keeping other runs as fast

Both paths already compared a queue's depth with its limit. That limit is now `max_plain_depth`, which under fast CNP is the lowest Kmin, so only packets in deep queues reach the new code.
The CNPs that are being made share one cached time with the faults. The digests of five scenarios stayed the same, and [1422](1422-credit-based-flow-control.md) has the instruction counts.

## Figures

All are for `dcqcn` on seeds 1, 2 and 3.

| Scenario | Fast CNP | Slowest read, ms | Deepest queue, MB | Pause frames | Slowest job, GB/s |
|---|---|---|---|---|---|
| `kestrel` | No | 5.48, 5.48, 5.48 | 44.4, 44.4, 44.5 | 11,890, 12,120, 12,300 | 5.72, 4.54, 5.81 |
| | Yes | 5.48, 5.48, 6.39 | 44.1, 44.2, 44.4 | 10,420, 10,380, 11,080 | 4.25, 2.74, 5.03 |
| `two-sites`, 4 × 64 MiB to one host | No | 8.95, 7.89, 8.96 | 54.3, 74.1, 19.7 | 649, 682, 1,145 | |
| | Yes | 9.10, 5.94, 9.16 | 18.8, 24.3, 15.3 | 0, 0, 333 | |

I expected Kestrel's queue to shrink, and it does not. Why the jobs are slower was not tested. The ring of `two-sites` queues at most two packets, and is unchanged.
Before a cable of 200 µs, the first CNP comes 400 to 410 µs sooner, which a test asserts.
