# Intervals from the drift

## The question

At full coverage nothing is left unsampled. The error is that of the hand-overs, and a run sees only how far the engines drifted apart in each span. What interval does that support?

## Options

The drift is no bound. Packets that agree with the fluid model can have inherited its mistake, as in [`hall-04`](1360-spans-that-supply-the-tables.md#known-errors). So a width is a measured quantile, as for a sampled run, and the drift only scales it.
We tried four measures of drift on the first half of the corpus. The score is the interval score, so lower is better.

| Measure | Iterations | Bus bandwidths |
|---|--:|--:|
| The net difference over the run | 0.159 | 0.270 |
| Each span's net difference, without its sign | 0.150 | 0.281 |
| Each transfer's difference, without its sign | 0.144 | 0.283 |
| **That, or how much the slowest collective decides the mean** | **0.143** | **0.193** |

None of them predicts the error of a read's p99, so the fit gives it one width.

The widths are in `crates/measure/src/estimates/seams.csv`. They come from the first half at 20 ms, and from 1,000 small scenarios of which 745 had spans. `validate intervals --full-coverage` measures them again.
The halls' rows were fitted to runs of the first build, before spans added up their slices.

## Measurements

An error is the distance from the range of three exact runs. A mark is a limit on either side of the exact figure: 5% away for an iteration, 25% for a bandwidth and 50% for a tail or a checkpoint.

| | First half: nine in ten | Worst | Marks decided | Second half: nine in ten | Worst | Marks decided |
|---|--:|--:|--:|--:|--:|--:|
| Iterations | 1.0% | +9.9% | 123 of 158 | 0.5% | −3.9% | 110 of 152 |
| Bus bandwidths | 5.2% | −55% | 123 of 172 | 4.7% | −23% | 109 of 168 |
| Read p99 | 6.8% | −99.8% | 53 of 86 | 8.8% | −35% | 58 of 84 |
| Checkpoints | 1.4% | +20% | 53 of 64 | 3.0% | +22% | 49 of 62 |

We looked at the second half only after the widths were fixed, and changed nothing. Its runs also were of an early build, and their intervals were worked out afterwards. Of its 46 scenarios, 4 became packet runs, and the table has the other 42.
No mark was contradicted there, against two in the first half. Of its 233 intervals, 7 missed the exact range, and 3 of those were of the 31 checkpoints.
Of the marks of iterations, bandwidths and tails, 69% were decided, and 72% in the first half.

## What is left

- **Faults.** Most undecided marks are in the gap of a link that fails after the first span. In the first half it touches 31 of 79 iterations, 22 of 86 bandwidths and 17 of 43 tails. Without it, about 90%, 86% and all of those marks would be decided.
  We kept it, since packets meet the fault in the fluid model's phase. In `hall-01` under spraying, that hid a timeout, and the tail was 99.8% too low.
- **Pauses.** Only 10 halls had any, which is too few for a width of their own. So a share of paused time that is not zero gets the width for any run, and stays unsure.
  That width is large because small scenarios with spans of under a millisecond were off by factors of 11 to 19.
- **Realistic halls are nearer than their intervals say.** In `hall-512-scattered`, the dense iteration lies within the exact runs' range, and its interval is 4.73 to 5.23 s.
