# The chance of a stall

## The problem

We listed the unsure marks of the corpus's first half by cause, sampled as a very large run is, with a limit on each side of every iteration, bandwidth and read tail. Half of them allowed for a stall after a fault.

| Cause | Unsure marks of 442, before | With this change |
|---|--:|--:|
| A link fails, and may cost a timeout, a loop or a deadlock | 65 | 37 |
| The width of the interval | 30 | 45 |
| Spraying over unequal paths | 20 | 20 |
| A host is cut off | 10 | 10 |
| Timeouts in queues | 3 | 3 |

A mark counts for a gap if one has widened it at all, so 15 marks only changed their cause.

[Journal 1160](1160-packets-answer-the-gaps.md) had found that only 5% of the jobs that were left open did stall. Its estimate was high in three ways:

1. It was the expected *number* of lost packets. A job that has 50 packets on a link for a tenth of its time had a "chance" of 5.
2. A transfer at a distance d counted with a density of 1/(2d), which is no distribution. It also reached as far for a job that computes nearly all the time as for one that never does.
3. A packet was at risk for the longest queue of the whole run. In `hall-02` that is 215 µs, where a hop takes 1 µs.

## The estimate now

The pass keeps, in 512 bins of time, how many packets of each job would be lost unrevealed if the link failed then, and the queue of that time. The chance is the mean of 1 − exp(−that number) over the job's *drift*.
The drift has Student's distribution with two degrees of freedom. Its scale is 6% of the time for which the job has used the network, and 0.3% of all the time. Both were set from the measured errors of halls before any stall was counted.

We drew 1,200 scenarios of 48 hosts with three jobs and one fault, and gave each a packet run. A cell has the jobs that stalled for NCCL's timeout, out of those with that estimate.

| Estimate | Under 2% | 2% to 10% | 10% to 50% | More | Sum of the estimates, and stalls |
|---|--:|--:|--:|--:|--:|
| ECMP, before | 0 of 787 | 0 of 348 | 3 of 606 | 34 of 950 | 1,044, 37 |
| ECMP, now | 0 of 1,845 | 6 of 334 | 21 of 340 | 10 of 172 | 229, 37 |
| Sprayed, before | 0 of 183 | 0 of 8 | 0 of 56 | 124 of 506 | 509, 124 |
| Sprayed, now | 0 of 468 | 0 of 64 | 7 of 67 | 117 of 154 | 148, 124 |

That table comes from a prototype outside the program. With the program itself, the intervals allowed for all 188 stalls of over 100 ms a collective, as before. Those that allowed for one in vain fell from 2,441 to 1,117.

Under spraying the estimate is about right. Under ECMP it is still six times too high, probably because a later slice or clear-to-send reveals most of the losses that it counts as last packets. We left that, since no rule for which ones was at hand, and a divisor would only have been fitted.

## What each part gains

These are the first 599 scenarios, and the jobs under DCQCN and ECMP whose estimate is 2% or more, out of 909.

| Estimate | Jobs left open |
|---|--:|
| Before | 624 |
| A drift and a chance, with the run's longest queue | 280 |
| **And the queue of each time** | 261 |
| The same with twice the scale | 296 |
| The same with Cauchy's distribution | 309 |

## What is left

- Most of the 37 marks have a real chance. Lossless sprayed jobs beside a flapping link have 2% to over 90%, and in `hall-43` all three packet runs do stall. No estimate can decide those, so [the run goes on](1381-going-on-until-it-is-known.md).
- In `hall-08` the windows of the first faults had used up what faults may take, so a deadlock stayed open. A window that is only for a fault now ends with it.
- Reads and writes keep the earlier estimate, except for the queue.
- A rail-only fabric that loses one of a leaf's two spines, or whose storage hosts spray to each other, still has no bound. That is 20 marks in two halls, whose errors are at most 3%.
