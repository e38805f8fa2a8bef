# NSCC's shares and the phase of a cable

## The problem

Eight senders at 100 Gb/s share one receiver under `nscc`, and four have slightly longer cables. Journals [910](910-nscc-between-links-of-different-rates.md) and [985](985-trying-to-break-the-corrected-answers.md) found that one group
takes up to 1.8 times as long as the other. They guessed that the cause was a phase effect, and that the jitter of real NICs would remove it. It could also have been a fault in our NSCC.

Every table here gives the time that hosts 1 to 4 need for 20 MB each, over the time that hosts 5 to 8 need. Each figure is from one run.

## The cause

Two things work together.

**The phase shifts the measured delay.** Senders are clocked by their ACKs, so a round trip is a whole number of the bottleneck's packet times. A packet whose cables are shorter waits that much longer in the queue.
With cables of 15 and 104 ns, the traces from 3 to 8 ms show round trips of 10,100 and 10,160 ns, although the cables add 178 ns. The average delays are 5,286 and 5,098 ns.
With 190 ns the second group's round trip has slipped to 10,650 ns against 10,207, and the order of the delays is reversed.

**NSCC magnifies that shift.** Without trimming, its target is one base round trip, and switches mark every packet from 0.8 of that. So at the target no ACK earns the proportional or the fair increase.
Only the steady gain is left, about 0.06 packets a round trip here, and it balances cuts in proportion to the window and to the delay's *excess* over the target. A window is therefore roughly inversely proportional
to that excess, which is itself only a few hundred nanoseconds. In the first case the mean windows were 4.3 and 28.3 kB.

If that is right, the effect must repeat whenever a cable grows by half of a packet's time, which is 167 ns. It must also shrink with a larger steady gain, or with a target at which some packets are unmarked. It does all three:

| Cables of hosts 5 to 8, in ns (the others have 15) | 15 | 41 | 62 | 83 | 104 | 146 | 190 | 230 | 270 | 310 | 360 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Defaults | 0.99 | 1.03 | 1.09 | 1.24 | 1.58 | 1.61 | 0.82 | 0.75 | 1.46 | 1.57 | 0.73 |
| Seed 2 | 0.91 | 1.01 | 1.16 | 1.29 | 1.61 | 1.69 | 0.75 | 0.75 | 1.32 | 1.67 | 0.68 |
| `steady_gain = 1.5` | 0.99 | 1.00 | 1.01 | 1.00 | 1.03 | 1.14 | 0.94 | 0.93 | 1.00 | 1.00 | 0.90 |
| `target_delay = "2us"` | 1.01 | 1.00 | 1.00 | 1.02 | 0.97 | 0.97 | 0.95 | 1.00 | 0.95 | 0.98 | 0.95 |
| Trimming | 0.98 | 1.15 | 1.23 | 1.09 | 1.06 | 1.19 | 0.98 | 0.93 | 0.92 | 1.02 | 0.99 |

## uet-htsim does the same

We built uet-htsim at 65ea315, and ran eight flows under one leaf with cables of 1 µs. Its topology has one latency for each tier, so we lengthened four hosts' cables in its source, and gave each flow its true base round trip
and the network the longest of those. Its NSCC was unchanged. The rows without trimming have deep queues, an ACK for every packet, and marks from 3 to 12 packets. Ours ran under `--profile uet-htsim`,
with reads in place of flows.

| Added to the cables of hosts 5 to 8, in ns | 0 | 21 | 42 | 62 | 83 | 104 | 125 | 146 | 166 | 208 | 250 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| uet-htsim, no trimming | 1.01 | 1.20 | 1.14 | 1.29 | 1.66 | 1.53 | 1.51 | 1.63 | 1.65 | 0.77 | 1.34 |
| Ours, no trimming | 0.98 | 1.03 | 1.05 | 1.21 | 1.11 | 1.20 | 1.33 | 1.61 | 0.78 | 0.90 | 0.95 |
| uet-htsim, trimming | 1.01 | 1.01 | 0.90 | 1.13 | 1.29 | 1.26 | 1.23 | 1.32 | 1.06 | 0.91 | 0.89 |
| Ours, trimming | 0.99 | 0.93 | 1.05 | 1.09 | 1.00 | 1.10 | 1.08 | 1.16 | 0.89 | 0.97 | 0.99 |

Both rise and then fall back at about half of a packet's time, and the range without trimming is the same. They do not agree point by point, and uet-htsim is mostly the less fair.
With its own estimate of the base round trip and cables of 500 ns, its ratios without trimming were 1.05 to 1.52, and one run with coalesced ACKs and equal cables gave 4.5.

We have still not read the specification. The Chinese translation of its section 3.6.13 has the same four cases, the same cut and the same steady gain, and nothing in its pseudocode is random.
It leaves the averaging of delay to the implementation, and keeps the base round trip in units of 128 ns, which we do not model. It also says that fairness depends on a good sample of that round trip.

## A wrong guess: jitter would remove it

We delayed each ACK in uet-htsim by a uniform random time, without reordering. There was no trimming.

| Most that an ACK is delayed, and the cables as above | 0 | 21 | 42 | 62 | 83 | 104 | 125 | 146 | 166 | 208 | 250 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 ns | 1.04 | 1.06 | 1.21 | 1.29 | 1.63 | 1.55 | 1.56 | 1.50 | 1.37 | 0.86 | 1.26 |
| 100 ns | 1.00 | 1.11 | 1.12 | 1.34 | 1.44 | 1.58 | 1.53 | 1.60 | 1.40 | 0.82 | 1.21 |
| 332 ns, one packet's time | 0.97 | 1.14 | 1.31 | 1.33 | 1.43 | 1.26 | 1.39 | 1.27 | 1.43 | 1.38 | 1.17 |
| 1 µs | 1.01 | 1.00 | 1.01 | 1.10 | 1.05 | 1.18 | 1.15 | 1.18 | 1.24 | 1.44 | 1.24 |

Jitter of 100 ns changes little. Jitter of a packet's time removes the reversal, but the longer cables then win throughout, by up to 1.43. We guessed that this is because they cut less often,
since cuts are a base round trip apart. With one interval for all senders the worst ratio was still 1.43, so that remainder is not explained.

## The choice

The model stays as it is, and no digest changes. The unfairness belongs to the law, and the consortium's simulator has it as strongly. Other gains would no longer be NSCC's.
Jitter would change every run and cost a random number for each packet, we have no measurement of its size, and it does not make the shares equal. [The scheme's page](../docs/schemes/nscc.md) states the effect.
We do not know how large it is on real NICs.

## Other schemes

On the eleven cables of the first table, the ratios were these:

| Scheme | Ratios |
|---|---|
| `pfc-only`, `rccc`, `credit` | 1.00 |
| `dcqcn`, `dctcp`, `hpcc-pint` | 0.96 to 1.06 |
| `swift`, `powertcp`, `timely` | 0.90 to 1.16 |
| `hpcc` | 0.98 to 1.56 |

Those of `hpcc` follow no period. They are the same on another seed, and 1 ns more in the switch changes one of them from 1.56 to 1.05. We did not trace that, or compare it with the authors' simulator.
