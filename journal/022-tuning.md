# Tuning: rounds near the best so far, and a check on fresh seeds

## The problem

Each scheme gets about a hundred runs to search 3 to 11 keys. Runs must go in large batches to fill a
cluster, and a hash's luck can be larger than a parameter's effect.

## Two strategies

Both had 96 runs for each scheme: 48 choices on 2 seeds, the defaults first.

- **Random:** every choice anywhere in the space. It could be one batch. It is `tune --random` in d1f0556.
- **Rounds:** 12 random choices, then three rounds that mix the best so far and move some keys.

Each was run three times, from seeds 1, 101 and 201. The table has the mean of the winners' figures on 8
fresh seeds, and in brackets on the seeds that were searched.

| Scenario and aim | Scheme | Defaults | Random | Rounds |
|---|---|---|---|---|
| `incast`, least time paused (%) | `dcqcn` | 47.0 | **27.9** (28.4) | 30.3 (30.2) |
| | `hpcc` | 5.38 | 4.06 (4.06) | **3.56** (3.56) |
| | `swift` | 17.4 | 12.1 (12.1) | **10.2** (10.2) |
| `collectives`, most bus bandwidth (GB/s) | `dcqcn` | 5.66 | **6.20** (6.01) | 6.12 (5.99) |
| | `hpcc` | 4.19 | 6.15 (5.93) | **6.19** (6.03) |
| | `swift` | 6.01 | 6.55 (6.34) | **6.60** (6.41) |
| Training and reads on 128 hosts, score against four requirements (0 meets them) | `dcqcn` | −0.523 | **−0.490** (−0.422) | −0.495 (−0.379) |
| | `hpcc` | −0.534 | **−0.310** (−0.265) | −0.321 (−0.255) |
| | `swift` | **−0.401** | −0.410 (−0.307) | −0.405 (−0.289) |

Rounds did better in 16 of the 27 pairs, worse in 9, and the same in 2. That is a slight lead, and could be
luck. They were kept because they won all six of HPCC's pairs where seeds matter little, and cost only three
more batches. They can also stick: on one of DCQCN's incasts they ended 22 points worse than random.

## What was guessed wrong

That the strategy would matter most. Tuning at all was worth up to 48%, and the strategy at most 15%. On the
mixed load, rounds found the better score on the searched seeds for all three schemes, and that lead was gone
on fresh ones: they had fitted two seeds' luck. Swift's winners there looked 0.08 better than its defaults
when searched, and were no better afterwards. So `tune` always confirms, and keeps the defaults when the gain
is lost. On such a load, more `--seeds` is probably worth more than more choices; that was not measured.

Gaussian-process search was not tried. It gains most when runs come one at a time, and ours do not.

## The score

The worst margin alone would let one hopeless requirement hide the others, and a sum of margins would trade a
pass for room elsewhere. So misses are summed, each capped at 1, and room counts only once nothing is missed.

## Buffers

Bisection assumes that more is never worse, but a larger buffer pauses later and queues longer. `buffer` runs
a ladder of halvings as one batch and narrows under the highest stretch that passes, which takes two more
rounds. On `incast` without a queue limit, no pauses need 28.1 MB under HPCC and 83 MB under DCQCN, the same
as with no control at all.

## A shorter Kestrel

`scripts/kestrel-study` tunes on a shorter load. Shrinking only the all-reduce would cut each ring step from
512 KiB to under one round trip, where no scheme acts. It runs k times the jobs with 1/k of the ranks and
bytes instead: the same messages, as many at once, and about 1/k of the steps. A shorter ring has fewer
chances of a slow link, so its bandwidth is not the full load's; the final runs are at full size.

## Later: a broken promise counts before the score

The score knew only of deadlocks. Asked for the shortest queue in an 8-to-1 incast, with `--vary switch.headroom=5kB`, it
chose that headroom for both schemes and said "the gain holds": 233 kB against 466 kB, and 231 kB against 416 kB. The
queues were short because packets were dropped. Only the closing verdict mentioned that, and only of its leader.
Choices now go by deadlocked runs, then by broken promises, and then by the score. Scoring such a run as minus infinity
would be simpler, but a scenario that breaks a promise under every choice could then not be tuned at all.
