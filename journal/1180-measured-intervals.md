# Measured intervals

## The problem

The widths of intervals came from about 20 constants that had been fitted by hand to small scenarios. Nobody could say how often an interval held. On halls they were far too wide: iterations were within 3%, and most marks at 5% were unsure.
The goal is to decide 90% of the marks of [the corpus](1010-a-corpus-of-exact-runs.md), and to have no contradicted mark in a campaign of small, hostile scenarios.

## The design

An interval is a *core* that follows from the run, plus a width from [a generated table](../crates/measure/src/estimates/widths.csv), plus the gaps. [The manual](../docs/engines.md#how-often-an-interval-holds) has the rules.
One function makes the intervals of both engines, so the errors are measured from exactly the core that is later widened. [Journal 1181](1181-what-windows-show.md) says how the figures themselves were improved first.

| Question | Choice | Why |
|---|---|---|
| One table for all runs? | Rows of halls at 95%, and rows for any run at 99.9% | 46 halls cannot give a quantile beyond about 98%, and a campaign of 1,500 scenarios needs far more. Small scenarios are also much further off |
| Which runs are like the halls? | The table itself says: its schemes, its fewest hosts and its shortest busy time | It needs no constant, and grows with the corpus |
| An error from the range of three packet runs, or from each? | From each | A user makes one packet run |
| A quantile for each side? | One for both | The light halls had packets slower than the estimate, by up to 32% of an iteration's network part. The heavy ones and `hall-16k` had them faster. A side's quantile rests on one or two halls |
| Jobs and `[[training]]` in one row of iterations? | No | Together they gave ±3% with a large weight of the spread, which would have been far too narrow for a job whose windows agree with the fluid model |
| A row for each scheme? | Where it has 15 halls, which only `dcqcn` has | Its iterations need 27% of their network part, and the pooled row gives 13% |
| A row for each metric? | For any run, metrics of one kind share it | Each has only some hundred figures without a gap |
| Narrower for every sampled figure? | Only if packets have tested it | In 1,200 small scenarios, windows made the worst errors larger: a last delivery was off by a factor of 2.1, where the fluid model's worst in that direction was 1.3 |

## What a run's own evidence says

These are the light halls of the first half, sampled both ways, with limits on both sides, before gaps. The intervals hold 95%, and the spread has a weight of 1. Each cell has the marks decided, and the intervals that contradict one.

| Spread of a bandwidth, 140 figures | | Spread of a read p99, 68 figures | |
|---|--:|---|--:|
| None | 57%, 2 | None | 96%, 0 |
| The windows' disagreement | 71%, 2 | The disagreement on reads near the tail | 79%, 0 |
| That, or the solo's | 83%, 1 | The steepness of the tail | 78%, 1 |
| That, or half the logarithm of the slowest collective over the mean | 78%, 0 | The part that the solo lacks | 77%, 0 |
| **The solo's for its share, and the other two for the rest** | 89%, 0 | That, over the root of the reads seen | 79%, 0 |

So evidence says much about a bandwidth. About a tail it says little, which we had not expected. The table therefore measures the spread's weight too, by the interval score. It is 1 for bandwidths, and 0.25 or less for tails and iterations.

## The heavy halls

Each half has six more halls, of 128 to 256 GPUs and 450 to 600 GB. Those of the first half took 9.4 billion transmissions and 2,800 core-seconds. Their iterations spend 20 to 60% on the network, against about 9% in the light ones.
In `hall-43` a flapping link costs the dense job NCCL's timeout in all three runs. Reads queue for 33 ms to 8 s in five of the six.
Without that stall, the network's part of their iterations was off by at most 9%, and under DCQCN mostly too long. That is less than the 14 to 30% of three realistic halls of 512 and 16,384 GPUs, so the corpus still understates lasting congestion.

## Results

With the table that was fitted to the first half, these are its sampled figures, with limits on both sides and before gaps.

| | Figures | Marks decided | Packet runs in the interval |
|---|--:|--:|--:|
| Iteration of a job | 150 | 83% | 95% |
| Bus bandwidth | 164 | 87% | 95% |
| Read p99 | 82 | 93% | 92% |

That is 87% against a goal of 90%, and gaps take more. Two iterations and two tails would be contradicted without their gaps. Intervals that hold 90% would decide 92% of the bandwidths, with twice the misses, and we kept 95%.
An iteration that spends over a fifth of its time on the network cannot be decided at 5% under DCQCN. That needs a better fluid model, or spans of packets that outlast DCQCN's memory.

The campaign of [journal 530](530-gaps.md) then ran on seeds 910001 to 910600, none of which had been seen. Of 556 scenarios that ran, none had a contradicted mark.
Of 9,563 intervals of each engine, 2 fluid ones and no sampled one missed the packets' range. 53% of the sampled marks were unsure, against about 48% before, and 94% of the fluid ones.
Other seeds gave two contradictions, and both are fixed. In 772098 the fluid model had a peak under RCCC that was six times that of packets, so a fluid peak now has no lower end. In 772279 a slow receiver paused only with packets, which is now a gap.

## The second half

The table was then measured again, on the final fluid model and 2,000 small scenarios. DCQCN's iterations now get 7.5% of their network part and 1.5 times their spread, in place of the 27% above. With that table, the campaign ran 460 new scenarios from seed 2270001. It contradicted 1 of 5,665 sure sampled marks and 2 of 673 fluid ones, in two scenarios that both have slow receivers.

The rows for any run became about half as wide again, and two tests had depended on the old ones. One allowed a bandwidth's interval a factor of 2, and it is now 2.07. That test now allows 2.1, and also bounds the run's core and spread by what the old factor had allowed them.
In the other, a search's answer now passes its limit of 4 GB/s by only 1%, so the search took 12 sampled runs in place of 6. It now allows those 12, and requires 6 at a limit of 3 GB/s. A second reading found both tests looser than before. They are real costs of the wider rows, and only better estimates can win them back.

The second half was run once with it, and nothing was tuned afterwards. It has 46 scenarios, and each figure had one limit. These counts include the gaps.

| | Goal | Fluid | Sampled | Sampled as if large |
|---|--:|--:|--:|--:|
| Marks decided, of 256 | 90% | 54% | **61%** | 56% |
| Error in nine figures of ten: iteration time | 2% | 1.1% | 0.9% | 1.0% |
| Bus bandwidth | 10% | 10.0% | 6.3% | 9.6% |
| Read p99 | 10% | 25% | **18%** | **30%** |
| Worst error: iteration time | | −74% | −73% | +5% |
| Bus bandwidth | | +29% | +30% | +33% |
| Read p99 | | +172% | +107% | +101% |
| Intervals without an end | | 66 | 55 | 60 |
| Intervals that miss the packets' range | | 9 | 5 | 7 |
| Contradicted marks | 0 | **1** | 0 | 0 |
| Unsure marks on deadlocks, of 46 | | 35 | 9 | 10 |

The baseline was 20% of the sampled marks, on the light halls alone. Gaps still decide the result: of the 100 unsure sampled marks, up to 55 have no end, and many of the others allow for a timeout of 4.3 s that no packet run met.
The contradicted mark is the read tail of `hall-24` under HPCC, which is [a known issue](../known-issues/README.md).

## What stands in the way

- The rows of the fluid engine are measured with short steps only, while a very large run takes long ones.
- The rows for any run extend a tail from 2,000 scenarios, none of which has a flow file or inference.
- Shares and counts keep five constants in `combine/fabric.rs` and `estimates.rs`, since their error is no factor. Three more shape the figures: the fluid model counts as four windows, likeness is a fourth power, and a figure is tested from a likeness of one half.
- Of the [expected failures](962-expected-failures-of-the-estimates.md), `all_to_all_on_a_chain_under_hpcc` is now right. The other 22 have no end to their interval because of a gap, which no width can give them.
