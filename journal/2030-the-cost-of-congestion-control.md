# The cost of congestion control in the fluid pass

The goal was to cut what feedback and the schemes cost on large halls to a third, and to shrink a QP, with the same digests. **The memory fell by about a tenth, but the time by only a fifth under HPCC, so that goal is missed.**

## The roofline

These are the calls of one pass of `hall-crowded-short`, which opens 582,000 QPs, or 308,000 if it sprays.

| Scheme | Visits | Events of the scheme | Links read | Share of the pass before |
|---|--:|---|--:|--:|
| `hpcc` | 99 million | 338 million ACKs | 397 million | 25% |
| `dcqcn` | 71 million | 36 million CNPs and 53 million ticks | | 5% |
| `trimmed` | 21 million | 59 million ACKs | | 10% |

Each ACK changes a moving average, so none can be left out without changing a digest. An ACK of HPCC has eight divisions and a link's reading has four, and each must round as it does with packets.
At 5 cycles for a division that is 9 s at 2.3 GHz, against the 35 s that were measured. So a third was about the floor of the divider alone.

We expected many QPs to read the same link in one step. The 397 million readings are of 213 million pairs of a link and a step, so a cache for each link could save under half, and would cost another cache line. It was not built.

## What changed

| Change | Gain |
|---|---|
| `Control` has 96 bytes, in place of 512 and the probe's 80. The scheme's state and the ACKs are allocated at a QP's first feedback | The peak memory fell from 1,330 to 1,185 MB under `hpcc`, from 1,334 to 1,134 under `dcqcn`, and from 879 to 800 under `trimmed`. It gained no time by itself |
| A visit touches that state only if something is due, or if the scheme counts bytes | It is part of the row above |
| DCQCN remembers the powers by which α decays | `pow` fell from 0.47% of the pass to 0.02% |
| The loop over a step's ACKs is compiled for each scheme (`schemes/controller.rs`), and divides by reciprocals | The instructions for feedback fell by 32%, and the time did not |
| Three steps of ACKs lie inline, in place of two | Misses on the later ones fell from 1.7% of the pass to 0.5% |
| The other direction of the last busiest link is prefetched | Misses on it fell from 1.8% to 1.2% |
| One ACK does not wait for the one before it | The loop fell from 44% to 34% of what all feedback took at first |

The last row explains the fourth. The compiler read a hop's rate with a 16-byte load, just after an 8-byte store. That load waits until the store has retired, so each ACK's divisions began only when those of the last had ended.
It also turned a choice between two factors into a branch, which is resolved only after those divisions. The law now divides by the larger of the load and the target.

## The result

The cells are samples of `perf` in feedback and the scheme, for the first 20 ms of `hall-crowded-short`. The two builds of a row ran at once, on a machine with up to twice as much work as cores.

| After | Before | Then |
|---|--:|--:|
| The layout | 12,031 | 12,568 |
| Static needs, three inline ACKs and the prefetch | 12,000, by its share | 12,037 |
| Links side by side | 15,514 | 14,723 |
| No loop for one hop | 15,555 | 13,082 |
| All of it | 12,057 | 9,695 |

Under `trimmed` the same samples were 2,511 before and 1,913 to 2,648 after, in four runs. Under `dcqcn` they were 4.0% of the pass before, and 3.2% after.
The packet engine has the same digests. On 3 ms of `kestrel-real` it took 6.8 and 7.4 s under `hpcc`, against 7.3 and 8.4 before, and 7.2 and 7.5 s under `powertcp`, against 8.2 and 7.2. Those builds differ in other changes too.

## What lost

The commit "fluid: telemetry works out the loads of a route's links side by side" has vector divisions for eight links. It took 7% more than the first code, probably since its vector loads wait for the scalar stores that fill them.

## What stands in the way

The readings of links still take 8% of a pass of HPCC, and its ACKs 10%. Both are chains of divisions that the next visit is too far away to overlap. To go further, a step must read the telemetry of many QPs in one loop, or give a scheme fewer ACKs, which changes results.
