# Checking the model's invariants at every barrier

## The problem

An outside review counted three assertions in about 890 functions of the model. Nothing said that a buffer's accounts add up, and `Bytes`
wrapped in a release build. One slip in the accounts would therefore have turned a count into 2⁶⁴ and given a plausible, wrong verdict.
We wanted such a slip to end the run, in every build and placement, for under 2% of the run time.

## What is checked, and when

Counting every queued packet at every barrier costs in proportion to what is buffered, and a deadlocked fabric buffers much and does little.
So there are two depths. At each barrier, a node that has run compares its counters with each other: the queues count the same bytes
as the ingress accounts, by another key. At the end of a run, and before a checkpoint is believed, every counter is also worked out again
from the packets. A byte that is charged to the wrong port keeps all the sums right, so only the full check or a count that goes below zero finds it.

A violation, or any panic inside a node, stops that node. The others run on to the barrier, where the lowest node's violation is reported.
Stopping everything at once would have been simpler, but which node was named would then depend on the placement. A panic in a worker process
used to look like a lost process, and was tried three times. A violation counts as a result, so neither the engine, a sweep nor a cluster repeats it.

No scenario in our tests broke an invariant. To test the whole path we change an experiment after it has been validated, so that its queue limit is less than a packet.

## Finding the accounts that are in use

A switch of 128 ports has 1,152 queues and as many accounts, and in a quiet run one of each has changed since the last barrier.

1. **A bit for each priority and port number modulo 64**, set on every write. This is "engine: nodes check their invariants at every barrier, and a
   violation ends the run as incomplete" (405010b). On a large idle fabric the check took 4.7% of the profile. About half of that was cache misses on the
   cells of the other port that shares each bit.
2. **A list of the cells in use**, in "engine: the invariant check visits only the queues and accounts in use, under one guard for all nodes" (67f9234).
   The check's functions fell to 1.9% there, and to 1.3% on a small idle fabric.
3. **The same list**, but without overflow checks on the few sums of each transmission that cannot overflow, and with the list's flags prefetched. This is what we kept.

## What it costs

The machine was shared and had no hardware counters, and alternating runs of one binary took from 49 to 75 s. So we ran the old and the new
release build at the same time on one core, and compared their CPU times. With the same binary on both sides, the median was between -1.4% and -0.1%.
Instructions were counted with Cachegrind. All figures are against the version before any of this, and include the checked arithmetic.

| Run | Version 2: instructions | Version 2: time | Version 3: instructions | Version 3: time |
|---|--:|--:|--:|--:|
| Pinned benchmark, `dcqcn` | +5.4% | | | +0.5%, +1.9%, +2.1% |
| Pinned benchmark, `hpcc` | +4.6% | | | +1.3%, +1.5%, +1.7% |
| The same cut to 2 MiB and one read, `dcqcn` | +4.3% | +3.8% | +1.9% | +2.2% |
| 32 hosts, 133,000 messages of 6 kB in 20 s | +6.0% | +3.3% | +5.4% | +4.1% |
| 2,048 hosts, 86,000 such messages in 10 s | +5.4% | +5.1% | | +5.4% |

The last three rows are medians of 7 to 21 pairs, which differ by several points. Without the prefetch, the pinned benchmark's six pairs were +1.4% to +4.1%.

**The pinned benchmark is just under 2%, and mostly idle runs are not.** Those have about one short message for each barrier, so each node is
checked once for every two or three packets that it handles. Checking less often would cure that, but then some barriers would go unchecked.

## What we guessed wrong

We expected the check at the barrier to be the cost. In a busy run it is 0.2% of the instructions. We then blamed the checked arithmetic, and built
version 3 without it: the cut benchmark's instructions fell from +2.0% to +1.5% with additions unchecked, and to +1.3% with subtractions unchecked too, and no
gain in time could be measured. So all of it stays. The rest seems to be the bookkeeping and the cache misses that it brings.

`Time` and the products of `Bytes` and `Duration` still saturate. They do not wrap, and "never" relies on that.

## Checkpoints

A checkpoint whose hashes were right used to be trusted for what was inside its nodes. Now it is passed over unless every node passes the full check,
which also finds a queue whose list never ends and a timer that is out of order or in the past. Routes, workloads and the state of schemes are still not checked.
