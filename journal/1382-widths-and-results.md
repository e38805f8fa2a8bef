# The widths after these changes, and the second half

## The widths

The table was measured again after [the pacer](bugs/fluid-run-surely-fails-a-read-tail-under-hpcc.md), [credit](bugs/estimates-misjudge-slow-receivers.md) and [the chance of a stall](1380-the-chance-of-a-stall.md) had changed. On the first half the mean errors stayed as they were, within their noise.

| Mean error, first half | Fluid, before | Fluid | Sampled, before | Sampled |
|---|--:|--:|--:|--:|
| Exposed communication | 2.8% | 2.8% | 3.1% | 3.0% |
| Bus bandwidth | 3.7% | 3.9% | 3.5% | 3.6% |
| Read p99 | 8.1% | 8.8% | 4.7% | 5.2% |

Several rows of halls became wider. The bandwidth of `hall-41` is half that of packets, and used to be left out because a gap allowed for it. The sampled read tail now has ±28% without a weight of the spread, in place of ±16% with one.

**Sampled times and bandwidths of any run now have a row for short steps and one for long.** We looked at this because a test's interval spanned a factor of 2.17, where it allows 2.1. A finer grid of weights did not help. But the largest errors were nearly all of long steps.

| Row | Steps | Packet runs | Outside the interval | Over 20% outside it |
|---|---|--:|--:|--:|
| One for all | Short | 6,126 | 1 | 0 |
| | Long | 7,515 | 12 | 3 |
| One for each | Short | 6,126 | 3 | 0 |
| | Long | 7,515 | 7 | 0 |

Those are the figures to which the rows were fitted. Collectives that overlap then moved to the rows of the fluid engine, which made the row for long steps as narrow as the common one had been. Tails have too few to divide. The fluid engine's rows were not divided, and we did not look whether they should be. The kept estimates lacked their steps, so those were read from a run of 1 µs of each, and that last rule was applied to the kept files too.

## The second half

It was run once, with the new rows of halls and the earlier rows for any run. Nothing was tuned afterwards. The figures in brackets are those of [journal 1180](1180-measured-intervals.md).

| | Goal | Fluid | Sampled | Sampled as if large |
|---|--:|--:|--:|--:|
| Marks decided by the estimate, of 256 | 90% | 50% (54%) | **61%** (61%) | 54% (56%) |
| With [packet runs of those that go on](1381-going-on-until-it-is-known.md) | 90% | | **83%** | |
| Error in nine figures of ten: iteration time | 2% | 1.3% (1.1%) | 1.1% (0.9%) | 1.2% (1.0%) |
| Bus bandwidth | 10% | 12% (10%) | 7.9% (6.3%) | **11%** (9.6%) |
| Read p99 | 10% | 21% (25%) | **13%** (18%) | **33%** (30%) |
| Intervals without an end | | 66 (66) | 55 (55) | 60 (60) |
| Intervals that miss the packets' range | | 5 (9) | 5 (5) | 8 (7) |
| Contradicted marks | 0 | 0 (1) | 0 (0) | 0 (0) |

The 83% is counted, and those packet runs were not made again: 13 of the 46 runs had an unsure mark and no sure failure. The 43 marks that stay unsure are all in runs that surely fail.

**The estimates decide no more marks than before.** We had expected the first half's three points from stalls. The wider rows probably took them back. We had also guessed wrong about where the gain lay: 55 of the 101 unsure marks have no end at all, and none of those gaps was changed.
The next step is therefore the gaps without a bound. In the first half they are spraying over unequal paths and hosts that are cut off.

The read tail of `hall-24` under HPCC is now 0.59 ms in the fluid model, for 0.63 to 0.66 ms.

## The campaign

With `max_exact_work = 0`, no sure mark was contradicted in 300 new scenarios before the rule on overlapping collectives, or in 588 after it. Those had 1,128 sure fluid marks and 10,319 sampled ones.
With the default, 100 more had none, and 3.5% of their sampled marks stayed unsure, against about half.

## The fluid model's other errors

[All-to-alls back to back](bugs/back-to-back-collectives-get-the-widths-of-halls.md) were traced one step further, and not mended. The skew of dilated rings and colliding rings under HPCC were not worked on.
On `hall-512` under DCQCN the experts' iteration is now 4.0% too long, and was 2.9%. Its table of transfers is 23% larger, since slices of unlike times share no record. A factor of 1.25 in place of 2 gave no better median.
