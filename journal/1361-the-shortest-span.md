# The shortest span

## The question

A span is the least work that one worker can take, so its length sets how many machines can help. But each inherits the fluid model's rates and phases. How short can it be?

## Measurements

An error is the distance from the range of three exact runs. That of an iteration is a share of its exposed communication. The warm-up is a twentieth of the span, and at least 12 round trips. Each row is one run of each scenario.

**Brief congestion.** These are 12 scenarios of light halls of the first half: four under `dcqcn`, three under `hpcc` and five under `trimmed`. Each cell has the mean error, and then the worst.

| Span | Iterations | Bus bandwidths | Read p99 | Transmissions, of exact |
|---|--:|--:|--:|--:|
| 1.5 ms | 1.2%, −6.0% | 1.2%, −6.1% | 2.0%, +8.1% | 1.25 |
| 5 ms | 0.8%, −3.2% | 0.7%, −2.0% | 1.5%, +7.6% | 1.10 |
| 20 ms | 0.4%, −3.2% | 0.7%, −2.4% | 3.3%, +19% | 1.09 |

**Lasting congestion under DCQCN.** These are the heavy halls 41, 45 and 46.

| Span | Iterations | Bus bandwidths | Read p99 | Transmissions, of exact |
|---|--:|--:|--:|--:|
| 20 ms | 12.5%, +25% | 10.7%, −52% | 8.9%, +26% | 1.38 |
| 60 ms | 9.8%, +26% | 9.5%, −49% | 7.8%, +23% | 1.36 |
| 150 ms | 3.6%, +12% | 5.6%, −27% | 7.5%, +22% | 1.31 |

The worst bandwidths and tails are all of `hall-41`. The heavy halls under `hpcc` and `trimmed` had their iterations within 0.6% of the whole time at 20 ms.

**A realistic hall.** `hall-512-scattered` under DCQCN had 196 spans of 20 ms, the largest with 5.4% of the work.

| | Exact | Fluid | 10% | Spans |
|---|--:|--:|--:|--:|
| Dense iteration, ms | 4,927 to 4,946 | 4,993 | 5,018 | 4,946 |
| Experts' iteration, ms | 1,230 to 1,234 | 1,231 | 1,237 | 1,243 |
| Bus bandwidth of `finetune`, GB/s | 550 to 569 | 528 | 550 | 535 |
| Bus bandwidth of `research`, GB/s | 505 to 533 | 526 | 526 | 489 |
| Read p99, µs | 637 to 648 | 685 | 629 | 649 |
| Checkpoint, ms | 449 to 459 | 462 | 462 | 459 |

## What it means

So 5 ms is enough where congestion is brief. Below that, the warm-up costs more than the machines gain. Under DCQCN with lasting congestion, no span under 150 ms was right.

There the errors have one sign, and exceed the fluid model's. In `hall-45`, that model's iteration is 239 ms and the exact one 221 to 227 ms. Yet packets that start from its state are 5 to 14% *slower* than it, and give 245 ms.
Our guess is that the model's rates are too low, that its rings tolerate unequal rates better than packets do, and that DCQCN takes 80 ms to forget them. We did not test that.

## The choice

The default is 20 ms for every scheme.

| Option | Why not |
|---|---|
| 5 ms | It was not tried on the heavy halls, and it gains no machines until the pass is faster: see [journal 1363](1363-the-hall-on-a-thousand-cores.md) |
| 60 ms under DCQCN | We had expected that to do, since packets from a cold start need it. It gained little |
| 150 ms under DCQCN | In `hall-512-scattered`, a quarter of the work is in the first 150 ms. Spans would then be at most four times as fast as one worker, and 20 ms was nearly right there |

The drift shows when 20 ms is too short, and [widens the intervals](1362-intervals-from-the-drift.md). `span = "150ms"` is then the next step before a packet run.
