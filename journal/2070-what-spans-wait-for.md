# What spans wait for

## The problem

In [the first try](1581-the-hall-at-full-coverage.md) of `hall-16k` at full coverage, five spans caught up for half an hour, and nobody knew for what. There are two causes. We found the first on a small hall, took it for the only one, and found the second only after [a second try](2071-the-hall-at-full-coverage-again.md).

| Cause | How long | Remedy |
|---|---|---|
| One transfer is far slower with packets than in the fluid model | Up to about 100 ms, with the whole hall's packets | Only its servers go on |
| The span waits for a collective that was already over | For ever. After 1,000 ms the run diverges | [That bug's page](bugs/span-waits-for-a-collective-that-is-over.md) |

## The slow transfer

We made a hall of 384 GPUs like `hall-16k`, with experts, a checkpoint, incasts and background messages of up to 256 MB. With whole servers for each tenant, no span of 27 caught up for over 4 ms.
With scattered tenants, a 3.7:1 core and hotter clients, one took 43 ms and 2.3 times its own transmissions. It waited for one message of 211 MB, which ran at 7 Gb/s and gained about 0.15 Gb/s in each millisecond, as DCQCN's timers let it.

| Option | Why, or why not |
|---|---|
| End early, and take the rest from its pace | That pace rises, and a collective that has not begun has none. Not built |
| Let the fluid model do the rest | It cannot start from packets' state, and it is the engine that was wrong about this transfer. Not built |
| Keep the whole loads of the laggards | One send of the dense job would keep 6,144 hosts |
| **Keep the servers that the laggards need** | Chosen |

Once catching up has taken a quarter of the span's transmissions, the window ends and another opens from its state, with only those servers. That is repeated whenever they are at most half of those that are left.
Every other unit keeps the progress that it had then. The promises are checked on each window. No host that may have lost a packet is handed over, since it would send that again at once.
If the rest diverge, the span is done again with all hosts, so that leaving hosts out never makes a packet run.

A quarter is the only share that was compared. The message above took the same 43 ms alone.

## Against exact runs

We ran every scenario of both halves of the corpus that has `dcqcn` or `sprayed`. In ten of those that keep their spans, some span left hosts out. The table has their figures, and all others are as they were.
Three more left hosts out, and have no spans in the end. We checked for `hall-43` that it diverges either way. The corpus was not run under `hpcc` or `trimmed`, although their spans in `hall-16k` leave hosts out too.

| Error against three exact runs | Figures | Mean, before | After | Worst, before | After |
|---|--:|--:|--:|--:|--:|
| Iterations | 40 | 0.82% | 0.79% | +14.7% | +13.7% |
| Exposed communication | 20 | 2.76% | 2.74% | +15.1% | +15.1% |
| Bus bandwidths | 20 | 4.15% | 4.11% | −47.1% | −46.3% |
| Read p99 | 10 | 5.32% | 5.32% | −18.8% | −18.8% |
| Checkpoints | 8 | 2.67% | 2.67% | +16.6% | +16.6% |
| Slowdown p99 | 105 | 11.09% | 11.08% | −52.3% | −52.3% |

No interval of these missed, before or after, and no promise was broken. So `seams.csv` stays as it is.

| Transmissions, over those of the exact run | `hall-03` | `hall-61` | `hall-46` | `hall-41` | `hall-27`, sprayed | `hall-26` | `hall-45` | The other three |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 2.77 | 1.70 | 1.41 | 1.41 | 1.38 | 1.33 | 1.28 | 1.19 to 1.22 |
| After | 1.69 | 1.42 | 1.36 | 1.35 | 1.27 | 1.24 | 1.21 | 1.18 to 1.21 |

`hall-03` took 170, 143 and 146 CPU-seconds before, and 107, 101 and 103 after, in turn on a busy machine. The later build also had other changes to the fluid model.

**This is no hard bound.** A checkpoint that lags keeps all its ranks, and rings that lag may be most of the traffic. In `hall-16k`, catching up is 7 to 28% of a run's transmissions, and up to 82% of a span's.

## Other changes

- A span with any drop had 100 ms to catch up, and any other 1,000 ms. One slow message beside a link that fails could thus have made the run diverge. Now only drops at the laggards' servers count. This is from the code, and was not seen.
- The fluid model did the first span once only to see whether there is a second. The pass now finds that out, unless the run has a time limit. That pass took 14 s of a run of 60 s, on the fabric of `hall-16k`.

## Wrong guesses

When spans of the second try began again, we guessed that a kept rank had stalled for want of one that was left out. We built a second step that keeps the laggards' whole loads, in "full coverage: laggards that stall go on with their whole loads, and an overdue span deserves ever more cores". The next commit removes it, since no rank had stalled.

The test of leaving hosts out first checked its own set-up by a lag of over 15 ms. A lag is a mean, and is interpolated, so that failed twice although both ways agreed to 1 ns. It now checks the time of catching up instead.
