# Turns and rounds only in large runs

## The problem

[Turns](211-turns-at-a-nic.md) and [rounds](281-rounds.md) make the fluid model fast, and every run had them. Several sure marks that packets contradict came from them.

| Case | Packets | With both | Without turns | Without either |
|---|--:|--:|--:|--:|
| Peak buffer of an all-to-all on one switch | 57 kB | 7.8 MB | 0 | 0 |
| A reduce on 16 GPUs | 746 µs | 524 µs | 707 µs | 712 µs |
| A broadcast with stragglers | 928 µs | 728 µs | 975 µs | 979 µs |
| A read beside an all-reduce | 525 µs | 265 µs | 264 µs | 510 µs |

With turns, the channels of a chain end their slices one after another, so its pipeline fills too soon.

## Options

Each cell is the mean of the fluid model's error over 2,400 drawn scenarios, as the logarithm of its ratio to the nearest of three packet runs.

| Option | Bus bandwidth | Read p99 | Write p99 | Peak queue |
|---|--:|--:|--:|--:|
| Before [journal 600](600-making-estimates-right.md) | 5.3% | 10.8% | 4.7% | 17.3% |
| After it | 5.2% | 9.5% | 4.6% | 17.1% |
| Rounds end at a scheme's timer, and QPs ask for credit between turns | 5.1% | 9.5% | 4.6% | 17.1% |
| That, and eight QPs in a step | 4.6% | 9.2% | 4.1% | 14.5% |
| That, and no turns | 4.6% | 9.2% | 4.4% | 14.1% |
| **Neither turns nor rounds** | 4.5% | 9.1% | 4.1% | 13.8% |

The two rules of the third row gained nothing, and were removed.

## Decision

A run has turns and rounds only if it has long steps, or plans over 100 GB. Without them, a step can cost a visit for each packet, and 100 GB are 25 million packets.

[Dilated rings](280-dilated-rings.md) keep both in any run. Without rounds one was 24% too slow, with or without turns.

A large run still has these errors. Small drawn scenarios show them only with `fluid_steps = "long"`, which `validate fluid` uses for its runs as if large.

## Sure marks

The method is that of [journal 530](530-gaps.md). A cell counts the scenarios in which packets contradict a sure mark.

| Scenarios | Build | Fluid | Sampled | Sampled marks that are unsure |
|---|---|--:|--:|--:|
| 20001 to 20500, and 22001 to 22900 | Before journal 600 | 4 of 1,294 | 8 of 1,294 | 56% |
| 21001 to 21300, and 23001 to 23700, with default settings | The same | 5 of 975 | 7 of 975 | 45% |
| 30001 to 30600, held out | With this change, and before five smaller ones | 1 of 551 | 0 of 551 | 58% |
| 31001 to 31262, held out, with default settings | Before the last of those | 2 of 256 | 3 of 256 | 45% |

The last three are 31194, 31239 and 31257, all tails under a DCQCN. They are not traced, and the fluid figures of the last two were nearer before these changes.
`validate fluid` exited with 0 before these changes. Its run after them was stopped at 18 minutes, without a result.
