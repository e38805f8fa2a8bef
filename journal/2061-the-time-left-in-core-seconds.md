# The time left, in core-seconds

## The problem

After a tenth of a job, the time left should be right within a factor of 1.5. It was the time so far, scaled by [a share](1521-the-share-done.md) that weighs the pass against the windows by fitted costs. Those fail whenever one engine gets faster.
Planned and real passes already differed both ways: 56 s planned for 29 under `trimmed`, and 99 for 181 on `hall-crowded-short`.

| Case | What was wrong |
|---|---|
| A run that goes on with packets | `llama-70b` said "4 s left" in its windows, with about six minutes of packets to come |
| A run that moves on a cluster | Each attempt began a new pace |
| A batch | It had the mean of its runs' times, although cores move among them |
| `run --cluster` on a terminal | Its bar went only by the runs that had ended |

The whole `hall-crowded` on one machine was near enough. Its twelve runs had 0.75 to 1.0 of the true time from the 4th to the 30th of 37 minutes, and 0.55 at the worst after that.

## The change

Work is counted in the cores that a run holds, times the time. A checkpoint has that sum.

- The rest of the pass goes at the pass's measured pace. The windows go at their planned cost, scaled by what the ended ones took.
- A batch divides the sum of the work left by the cores that it has had. On a cluster, a run that ends may leave cores that no other can use. So that time is combined with the slowest run's, by their geometric mean.
- A run that [will surely get packets](2060-packets-for-what-is-unsure.md) begins them after its pass. In a second round of windows, the packets count as planned.

## The traces

Each cell is the estimate over the true time left, at that share of the wall time. Each row is one run, on 32 cores that other work also used. Times over 90 s were read in whole minutes for batches.

| Job | Load | 10% | 20% | 30% | 40% | 50% | 60% | 70% | 80% | 90% |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hall-crowded-short`, `trimmed`, 3 threads | 52 to 75 | 1.38 | 1.10 | 0.95 | 0.89 | 0.86 | 0.98 | 0.95 | 1.13 | 0.75 |
| `hall-512-scattered`, two schemes, 3 threads | 30 to 52 | 1.25 | 1.06 | 0.80 | 0.94 | 0.56 | 0.39 | 0.27 | 0.12 | 0.89 |
| `llama-70b` with its packets, 5 threads | 30 to 98 | 0.40 | 0.41 | 0.68 | 0.94 | 1.23 | 1.48 | 1.88 | 1.96 | 1.42 |
| `hall-512`, of which one scheme of two has packets, 4 threads | 23 to 89 | 0.20 | 0.45 | 0.65 | 0.91 | 1.27 | 1.58 | 1.81 | 2.27 | 1.81 |
| The same again | 10 to 29 | 0.35 | 0.59 | 0.68 | 0.79 | 0.95 | 1.18 | 1.05 | 1.59 | 1.08 |

The second row missed a second round of windows. Such a round is now planned whenever the pass leaves a time or a bandwidth unsure, which was right for the five runs whose rounds were traced. That row was not measured again.

The third and the fourth row mostly show the machine. For minutes in the middle, their threads got one core between them. Until then `llama-70b` foresaw ends after 345, 323 and 308 s, at 31, 72 and 105 s.
In the last row, the run that gets packets shared the cores with the windows of the other. Its pass therefore lasted for 15% of the job, and until then nothing was known of its packets.
The first third of those was also cheaper for each byte than the rest.

Four schemes of `hall-512-scattered` took 290 s on a cluster of four workers with one core each. The earlier rule is worked out from the shares that the same run showed.

| After | 60 s | 120 s | 180 s | 240 s |
|---|--:|--:|--:|--:|
| The earlier rule | 0.13 | 0.13 | 0.16 | 0.20 |
| Now | 1.8 | 1.4 | 0.81 | 1.0 |

**The goal is met on one of these five jobs, and nearly on the cluster. A batch that goes on with packets meets it from 30% to 70%, and misses it by a factor of three at a tenth.**

## What lost

- **A share that follows the clock.** The first version derived the share done from the measured work too. A test that stops a run at 70% to be among its windows then stopped in a pass that slow checkpoints had held up. Callers use the share as a position, so it follows the plan again.
  The code is in the commit "study: the time left rests on core-seconds, and so does a sampled run's share done".
- **A pace for each tag,** which [journal 1343](1343-costs-and-the-time-left.md) proposed. It was tried on recorded traces of ten passes, by dividing each slot's time among the tags that had moved. At a fifth of a pass it was worse on all halls, at 1.12 to 1.69 against 1.01 to 1.41 for those of 512 GPUs.
  It helped only their last third. The error comes from phases that have not begun, and those cannot be measured.

## What stands in the way

- On a cluster a window counts only once it has ended, so the time is too long while the first large ones run.
- Whether a run gets packets follows from figures that only the end of its pass has.
- A run whose first round of windows leaves a mark unsure that the best case would have decided learns of its packets only then.
- The share of the pass still has fitted weights for its kinds of traffic. Alone it gave 0.5 to 2.0 on halls of 512 GPUs and `llama-70b`, and up to 2.8 in the first fifth of `hall-crowded-short`.
- With a pass that is far quicker than planned, the percentage done runs ahead of the time, most of all on a cluster.
