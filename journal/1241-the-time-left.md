# The time left

## The problem

A user saw the time left go from 33 to 57 to 27 minutes in a packet run. A fluid run with a mixture of experts promised 7 minutes, and after 6 it promised 53 more. The goal is a factor of 1.5, from a tenth of a run on.

## The method

A script noted the process's CPU time and its share done twice a second. Each cell is the estimate divided by the true time left, at that share of the run's CPU time. The machine was busy, with a load of 25 to 120 on 26 cores,
and it has no counters of instructions. So the pace of equal work varied within a trace, by an amount that was not measured.

## The swings

The bars used the recent pace, and a job alternates between phases that cost much and little for each byte. The mean pace since the first progress is enough for the packet engine, with payload as the measure of work. Nothing was fitted to this trace.

| `hall-512`, `dcqcn` | CPU | 10% | 20% | 30% | 50% | 70% | 80% | 90% | 95% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Packet | 1,670 s | 0.77 | 0.82 | 0.90 | 1.00 | 1.21 | 1.08 | 0.93 | 0.69 |
| Fluid, by payload | 70 s | 0.48 | 0.90 | 1.25 | 1.83 | 2.81 | 3.71 | 3.20 | 4.60 |
| Sampled on one thread, with the pass as 65% | 403 s | 0.35 | 0.15 | 0.16 | 0.21 | 0.24 | 0.19 | 0.14 | 0.10 |

## What the fluid model's time follows

The first guess was the network's transmissions, which a sampled pass already counted. They are no better: the experts' phase has a quarter of them, and takes over half of the time.
A regression of the CPU time on the transmissions and on each load's progress leaves one load that matters.

| Trace | For each transmission | For the whole of `experts` | The same in transmissions, for each packet and peer |
|---|--:|--:|--:|
| `hall-512`, `dcqcn` | 6.0 ns | 30 s | 0.53 |
| `hall-512-scattered`, `trimmed` | 3.4 ns | 23 s | 0.72 |
| `hall-16k`, `dcqcn`, up to 17% of `experts` | 8.7 ns | 1,315 s | 0.5 |
| The same, up to 46% | 7.1 ns | 1,952 s | 0.9 |

The model steps every QP that has data, and a rank of an all-to-all has data for all its peers. So `sampled/effort.rs` adds 0.6 transmissions for each packet and peer, which was chosen from the first two rows.
In `llama-70b`, 20 of 97 s go to a phase with hardly any traffic on the network. That gives 2,500 transmissions for each rank's part in a collective.
The windows of the sampled trace took 330 s, which is 35 transmissions for each unit of their work. They gain from all cores, and the pass from few, which is why 65% was right only on a large machine.

A QP's slices are recorded only when its next ones begin, so a run with a single all-to-all reached only 31% by its end. The effort left is therefore also limited by the transmissions left. That limit came after the traces below.

## With those weights

| Run | Used for a weight | CPU | 10% | 20% | 30% | 50% | 70% | 80% | 90% | 95% |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hall-512`, `sprayed`, fluid | no | 66 s | 0.92 | 1.36 | 1.23 | 1.01 | 1.18 | 1.54 | 1.22 | 1.40 |
| `hall-512-scattered`, `hpcc`, fluid | no | 202 s | 1.55 | 1.87 | 1.30 | 1.00 | 1.06 | 0.79 | 0.92 | 1.08 |
| `hall-512-scattered`, `dcqcn`, fluid | no | 58 s | 1.53 | 1.86 | 1.38 | 0.84 | 1.07 | 0.95 | 1.04 | 1.24 |
| `llama-70b`, `dcqcn`, fluid | yes | 94 s | 0.92 | 1.00 | 0.96 | 0.61 | 0.50 | 0.54 | 0.63 | 0.82 |
| `hall-512`, `dcqcn`, sampled on one thread | yes | 439 s | 0.68 | 0.94 | 0.71 | 0.65 | 0.77 | 0.50 | 0.50 | 0.36 |
| `hall-512-scattered`, `trimmed`, sampled on one thread | its pass | 376 s | 0.66 | 0.81 | 0.94 | 1.12 | 1.66 | 2.13 | 3.70 | 7.26 |

The time left for a whole batch first came from the mean pace of all its runs. With one quick scheme and one slow one, that said 3 s while the slow run said 28 s. It is now the mean of the runs' own times, once all have begun.

## What stands in the way

- The goal is met for packets, and missed at some points of the other traces. No whole run of `hall-16k` was traced.
- The weights are ratios of costs, so they must be measured again when one engine or one kind of traffic gets much faster than the others.
- A sampled run has a second round of windows only if a requirement is unsure. The estimate counts on that round, so a run without one ends sooner than it says. The last trace ended at a share of about 0.75.
