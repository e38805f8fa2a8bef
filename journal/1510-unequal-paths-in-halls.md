# Unequal paths in halls

## The problem

The estimates decided 61% of the marks of the corpus's second half, and the goal is 90%. [Journal 1382](1382-widths-and-results.md) blamed the gaps without a bound.
We sampled the first half at 10%, with a limit on each side of every figure. We also drew eight more sets of halls, and took those of at most 256 GPUs that had a slow link, six failed links, a host cut off, bit errors or only rails. That gave 76 runs, each with one packet run.

| Cause of an unsure mark | First half, of 512 | Now | Drawn halls, of 838 | Now |
|---|--:|--:|--:|--:|
| A link fails, and may cost a timeout, a loop or a deadlock | 40 | 45 | 12 | 24 |
| The width | 36 | 36 | 46 | 54 |
| Spraying over unequal paths | 24 | 4 | 118 | 77 |
| A slow link under telemetry | 0 | 0 | 78 | 24 |
| A host is cut off | 10 | 10 | 30 | 38 |
| Timeouts in queues | 5 | 5 | 5 | 5 |
| Bit errors, resent packets and luck | 0 | 0 | 16 | 16 |
| **Decided** | 77.5% | 80.5% | 63.6% | 71.6% |

A mark counts for the last gap that widened it, so some only changed their cause.

## What the two gaps cost

They cause no timeout, so the question is only how large the error is. In the drawn halls, the widths of halls alone missed 4 of the 91 figures that had them, and 8 of the 272 without any gap. One more included a window's timeout, which another gap allows for.
So we first wrote that a hall simply keeps its widths.

That was wrong. We then drew 148 *hard* scenarios of 144 hosts, with two to eight spines, an oversubscription of up to 6:1, two scattered jobs, reads, and one to three faults. They count as halls for the widths.

| Fault and scheme | Figures | Outside the width of halls | Contradicted | Worst factor |
|---|--:|--:|--:|--:|
| Failed links, sprayed | 159 | 8 | 0 | 1.3 |
| Slow links, sprayed, not oversubscribed | 54 | 1 | 0 | 1.2 |
| The same at 2:1 | 54 | 4 | 0 | 1.5 |
| The same at 3:1 or more | 53 | 7 | 3 | 3.7 |
| Slow links under HPCC, one uplink in eight, at most 2:1 | 11 | 0 | 0 | 1.2 |
| Any other under HPCC | 93 | 26 | 5 | 3.8 |

One of those contradictions had no gap at all, and was [a bug](bugs/windows-answer-for-a-slow-uplink.md).

## The decision

A gap can have the effect `OutsideHalls`. It takes the ends off every interval but those with the width of halls. These two gaps get it if the faults are like those that were measured, and [the manual](../docs/engines.md#unequal-paths) lists the limits.
They are set from the table above, and from the one error that is known by its cause: two leaves that have lost different spines have less in common than either has left.

| Option | Why, or why not |
|---|---|
| Believe windows that agree | They agreed where the fluid model had 55% and 36% of the packets' bandwidth |
| A factor from the share of capacity that is lost | It is 2 or more in a rail-only hall, which decides no mark. It was not built |
| Keep the widths of halls for every load | Built. It decided 66% of the second half, but contradicted a read tail there, and one in 97 further hard scenarios |
| **Keep them for jobs, and leave reads and writes open** | Chosen |

Those 97 scenarios also moved the limit on oversubscription from 2:1 to 1.5:1. Beyond it, packets were worse than the width in 2 of 111 sprayed bandwidths, by at most 8%, and better in 8, by up to a factor of 2.3. So there only the better side has no bound.

With the final rules, 99 more hard scenarios had no contradicted mark, and 3 of their 85 finite intervals missed. The drawn halls have one, as they had before: an all-to-all under sprayed DCQCN is 40% too fast, without a gap. That is `hall-329` of set 17.

## The second half

**It was run twice, so it no longer checks the rule on reads and writes.** The first run showed the contradicted tail, and we then took the widths from tails. The hard scenarios showed the same just afterwards.

| | Goal | Before | First run | Final | Final, as if large | Final, fluid |
|---|--:|--:|--:|--:|--:|--:|
| Marks decided by the estimate, of 256 | 90% | 61% | 66% | **62%** | 58% | 55% |
| With packet runs of those that go on, counted | 90% | 83% | | **80%** | | |
| Intervals without an end | | 55 | 35 | 45 | 45 | 45 |
| Contradicted marks | 0 | 0 | **1** | 0 | 0 | 0 |

No figure changed. Nine in ten are still within 1.1% for an iteration, 7.9% for a bandwidth and 12.6% for a read tail. Now 12 runs would go on to packets, and 13 did before.
The gain is small, partly because the bug's fix opens two runs whose estimates had been right.

The contradicted tail was that of `hall-32` under `sprayed`, and its fault is not the cause. Without the fault, the fluid model has 438 µs and packets have 199 µs. So **a hall without any gap can get a sure mark on a tail that is wrong**, and the gap hides this one by chance.
In the drawn halls, several of the worst tails had a spread of 0.4 to 0.9, to which the table gives no weight. More halls in the first half would probably change that weight.

## What is left

- All 17 figures of jobs that lost a host were within 4.2% of packets. But one engine can have a timeout that the other lacks, and 17 cases cannot show that this is rarer than 2%. A bound of the outage and two timeouts would decide no mark of the corpus.
- Bit errors could keep their better side if the pass recorded that it had no unrevealed loss.
- The largest cause is now a real chance of a stall, and then the width. Neither can be removed by a rule on gaps, so 90% needs a better fluid model or far more packets.
- The fluid model was not changed. Of the 32 cases in `far_off.rs`, the same 10 are right.
