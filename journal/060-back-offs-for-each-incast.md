# Did senders back off in time? One answer for each incast

## The problem

We answered this question by comparing the first back-off anywhere in the fabric with the first pause anywhere. An outside review found that
on Kestrel under `hpcc` the answer was "Some senders backed off early", at 18.8 µs against a first pause at 778 µs. That back-off was a training
flow's. The first read only starts at 769 µs. Counted from its own start, its queue is full at 7.11 µs, its first pause comes at 8.74 µs and
its first back-off at 10.8 µs, so none of its 256 senders was in time. The answer was the opposite of the truth.

## Which back-offs are an incast's

Each row of `backoffs` names a message, so matching them to an incast by id is exact. But the rows themselves were wrong for a connection that is
used again. A back-off was recorded only for the oldest message on the connection, and only when a reply arrived. A second read that waited behind
the first, or that began on a connection which HPCC had left with a small window, seemed to back off late although it was never fast.

| Option | Outcome |
|---|---|
| Infer in the report that a connection is still slow from its earlier rows | Not built. No row says when a connection recovers, and schemes differ: after a long idle time HPCC is still slow and DCQCN is not |
| Record every change of rate | Not built. HPCC changes its rate with nearly every ACK |
| **Record a back-off for every message on the connection, and as a message is posted if the connection is already slow** | At most one row for each message, as before. The digests of the pinned benchmark are unchanged |

On Kestrel, every sender that was in time was already slow: 572 of 4,096 under `dcqcn`, and 1,151 of the 3,584 in `hpcc`'s 14 congested reads.
No sender reacted to its own read before the deadline. That is why the answer counts the two kinds apart.

## Which pauses are an incast's

Pauses are already [traced to the queue where they began](024-tracing-pauses.md). The port in front of the receiver is plainly the incast's. That
rule alone would miss an incast whose bottleneck is an uplink. Taking every pause on its paths would blame it for other traffic. So an upstream queue
counts if two or more of its connections pass there, and most connections in use there belong to incasts. There is a test for each of the two mistakes.

## What we got wrong at first

- The first version had three answers. It said that backing off "was not enough" for reads that began while an earlier read to the same client was
  already causing pauses. Their senders could have done nothing, so they now have an answer of their own.
- The first version knew only senders that start at the same instant, as the fairness metric does. Answers to a request start a little apart, so
  8 senders within 10 µs now count too. Their messages must be large, or a busy stream of small messages would be a series of incasts.

## What it costs

A connection keeps its last round trip and one flag. The report makes up to four more passes over `messages`, and sorts the incasts' rows on disk
when a run is long. We did not time that on a quiet machine.

Only the first time that a port reaches its limit is recorded, and samples of queues are 50 µs apart, which is too coarse for a race of 10 µs. A later
incast to the same host is therefore judged by its first pause. In Kestrel's first read, that is 1.6 to 1.7 µs after the queue fills.
The fairness metric still uses only incasts whose senders start at the same instant.

## What an independent test found

**Three of Kestrel's reads under `dcqcn` were wrongly `already_paused`.** The reads to hosts 959 and 352 were the first traffic to those hosts.
A pause is traced from its state halfway through, and the whole of it was given to that origin. So a long pause that another queue had set off
made the new queue seem to cause pauses before it existed. Such a pause now counts for the new queue only from a round trip after its middle.
Both reads are `too_late`, with first pauses at 8.63 and 9.63 µs. So is the second read to host 564, whose queue had emptied before it began.
Kestrel has 9 `too_late` and 7 `already_paused`, where it had 6 and 10. The same correction applies to the start of an episode.

The first attempt asked whether the link fed the new queue when the pause took effect, and otherwise counted from the pause's middle. It gave a first
pause 192 ns after the first packet, on a link of 1 µs. Both moments have to allow for the round trip of the data and the XOFF.

**A read of 8 × 1 kB was blamed for 6.58 ms of pauses** that 14 MB from seven other hosts had caused, because it owned every pause of its receiver's port.

| Option | Outcome |
|---|---|
| Compare its bytes with what other connections sent meanwhile | Not built. The records have no packets, and at an even pace a sender that is filling a queue looks like one that is not |
| **Compare all its bytes with the depth of the queue** | This is a bound: if it has under half as many, most of the queue was other traffic. The answer is then `other_traffic` |

Six incasts of 96 kB that fill a queue of 300 kB together would each pass as innocent, so incasts of a similar size are added up first. An incast
also no longer owns the pauses that come after its last delivery. A large incast that starts just before other traffic fills the queue is still `too_late`.
