# From windows of packets to figures with intervals

**Problem.** A fluid run of 16,384 GPUs is affordable, but its tails and pauses can be far off, and nothing tells its user by how much. Packets can be afforded for one or two percent of the traffic.

## The design

- **Correct the figures, and leave the tables.** Splicing a window's rows into the fluid tables would make messages end twice or never at each edge. The summary keeps an estimate for each metric instead, and
  measuring applies it. Sweeps, searches and clusters then need no code of their own.
- **Choose windows after the fluid pass.** A window must begin before the read that turns out slowest, so choosing during the pass would need a saved state for every instant. The pass keeps 64 compressed states, and each window replays from
  the last one before it. That costs a part of a second fluid pass, and the windows do not overlap the first.
- **Measure a window with the usual code.** Its records go through a temporary run folder to the usual measuring and checker.
- **A small run gets packets throughout.** If the budget covers all the traffic, one exact run is both cheaper and better than windows.

## What was tried

All rows are `validate fluid --seed 1 --scenarios 40`, at 10% coverage, which gives each run 2 to 15 windows. Each cell has the mean and the worst distance from the range of three packet runs.
The fluid model changed between the second row and the third, so the third does not show the gain of its change alone. A bug of the first fluid model made five runs seem unfinished, and those figures are left out.

| | Iteration time | Worst bus bandwidth | Read p99 | Time paused, in points |
|---|---|---|---|---|
| The first fluid model alone | 1.0%, 10.4% | 21.6% | 4.0%, 18.5% | 1.7, 19.2 |
| 1. Windows timed from the hand-over | 1.8%, 12.5% | 23.9% | 1.6%, 8.4% | 0.2, 2.2 |
| 2. Timed from the end of the warm-up | 1.8%, 10.6% | 21.9% | 1.9%, 10.2% | 0.2, 2.7 |
| The second fluid model alone | 1.4%, 5.0% | 13.6% | 3.5%, 19.2% | 0.9, 10.0 |
| 3. Corrections shrunk by their noise | 1.4%, 5.9% | 14.8% | 2.2%, 14.5% | 0.6, 4.3 |

- **Windows halved the error of tails and pauses** here. That did not carry over to the held-out scenarios below.
- **They do little for collectives, and at first did harm.** That was not expected. Under DCQCN a few short windows are chaotic: they moved two bandwidths by 13% and 14% that the fluid model had right.
  A correction is now the mean of a normal posterior, whose prior is that the fluid model is off by 6%, or by 15% for a tail. Both cases then came within 3%.
- **An inherited error is invisible.** In scenario 24 the fluid model's rings are 14% too slow under DCQCN, and packets that start from its state are as slow. The likely cause is the inherited rates, which was not tested.
  Intervals are 5% wider wherever CNPs have cut rates, which does not cover that case.

After row 3, nine of 136 intervals missed the packet runs' range, and five limits were unsure. So the least margins were raised: from 2% to 4% for a stretch, from 5% to 9% for one read, and from 2 points to 3 for a share.

## Held-out scenarios

| Scenarios | Iteration time | Bus bandwidth | Read p99 | Read p99 of the fluid model | Intervals missed | Unsure | Contradicted |
|---|---|---|---|---|---|---|---|
| 1001 to 1040 | 1.5%, 10.9% | 2.0%, 12.5% | 5.2%, 18.1% | 4.0%, 17.1% | 8 of 136 | 20 of 219 | 0 |
| 2001 to 2040, after change A | 1.0%, 4.5% | 2.4%, 10.2% | 5.9%, 35.7% | 6.6%, 33.7% | 7 of 136 | 18 of 222 | **2** |

- **A.** In the first set, windows made tails too short. They go to the fluid model's slowest reads, which were partly unlucky. A tail that packets shorten now keeps up to half of the difference, and its interval keeps all of it. The gain of this alone was not measured.
- **B.** The second set had two false passes. Under DCQCN the fluid model's read p99 was a third too short, and the windows did not find the slow reads. The upper end of a tail's interval is now at least 60% above the figure, times the share of
  reads that had no window, wherever CNPs have cut rates. That was fitted to this set, and no validation has been run with it. It makes most such tails unsure near their limits.

## Cost

On `llama-70b`, windows were first sized by transmissions alone. Three lasted 530 to 650 ms, around a few pipeline sends, and simulated mostly computation and NVLink. A window other than one for a read or a pause now lasts at most 600 base round trips.
The run has 24 windows with 6.1% of the traffic. It gives an iteration of 3.05 s (2.89 to 3.26), where the exact run of journal 092 has 3.04 s. Its wall time was measured only on an overloaded machine, and is not given here.

## The margin goes both ways

With the margin of 60% above a DCQCN tail, scenarios 3001 to 3040 still gave one contradicted mark, and it was a false failure. In 3016 the fluid read p99 was 72% too long, and the windows
brought that only to 68%, because they inherit its rate cuts. Two HPCC tails were 22% and 38% too long, with intervals that missed. 16 of 48 marks on tails were unsure.

The margin now also divides the figure. On scenarios 4001 to 4040, which were new, no mark was contradicted, and 27 of 48 marks on tails were unsure. That trades wrong marks for unsure ones, and
makes no figure better. One clean set of 40 does not show that none is wrong, and HPCC's tails have no such margin.
