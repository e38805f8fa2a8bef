# The widths of spans, fitted again

## Why

`seams.csv` was older than the last changes of the fluid model, and [the inherited rates](1500-the-rates-that-spans-inherit.md) now scale its widths.
`validate intervals validation/halls/first --full-coverage --scenarios 1000` made the table. The halls ran before the gap of overflows stayed open, and all of it ran before [three later fixes](bugs/full-coverage-leaves-out-luck.md#three-more-of-the-kind) that only widen intervals.

## The halls

An error is the distance from the range of three exact runs. The misses are of the figures without a gap. The second half ran after the table was fixed, and changed nothing.

| | First half: nine in ten | Worst | Intervals missed | Second half: nine in ten | Worst | Intervals missed |
|---|--:|--:|--:|--:|--:|--:|
| Iterations | 1.4% | +6.7% | 1 of 57 | 0.8% | −3.7% | 0 of 56 |
| Bus bandwidths | 5.9% | −51% | 1 of 70 | 7.6% | −22% | 2 of 67 |
| Read p99 | 18% | −99.8% | 0 of 26 | 13% | −21% | 0 of 30 |
| Checkpoints | 1.4% | +30% | 0 of 25 | 8.4% | +14% | 3 of 27 |

The tails of both halves, and the bandwidths and checkpoints of the second, are further off than [before](1362-intervals-from-the-drift.md). We did not find out why.

That entry does not name its two contradicted marks. These are the first half's bandwidths that are off by over 25%. The iterations that are off by over 5% have intervals that hold.

| Figure, under DCQCN | Exact, GB/s | Spans | Interval | Mark for a limit 25% below |
|---|--:|--:|---|---|
| `finetune` of `hall-04` | 52.8 to 53.5 | 26.0 | 10.8 to 62.7 | Unsure |
| `finetune` of `hall-41` | 22.3 to 23.4 | 11.0 | 6.7 to 18.0 | Unsure, since the limit is 17.4. The old table contradicted it |
| `research` of `hall-11` | 37.4 to 48.7 | 61.1 | 37.4 to 100 | The interval holds |

**Neither of the first two figures was made right, and the interval of `hall-41` still misses.** Both have [collisions at the fluid model's times](1360-spans-that-supply-the-tables.md#known-errors).
Leaving out the slowest collective would give 52 for `hall-04`, but only 13 for `hall-41`, so that was not built.

The row of iterations and bandwidths for any run is unstable. With the lossy scenarios that now have a gap, its best width was 0.05 + 5.0 times the spread. Without them it is 0.23 + 1.6 times the spread, and that is in the table.
The rows of halls now also have a `most_duty`, so a job that spends over about 60% of its time on the network gets the wider row.

## Drawn scenarios

These are the scenarios of [the outside check](1475-outside-check-of-spans-and-the-cluster.md), with `max_exact_work = 0`. Limits are 20% from three packet runs. Each row has new seeds, and the fixes of the rows above it.

| Table | Long, with spans of 20 ms | Sure marks contradicted | Small, with spans of 200 µs | Sure marks contradicted |
|---|--:|--:|--:|--:|
| Old | 100 | 0 of 876 | 120 | 1 of 1,756 |
| New | 80 | 2 of 600 | 300 | 2 of 4,269 |
| New | 100 | 0 of 692 | 272 | 1 of 3,472 |

In the last row, 79% of the long scenarios' marks were unsure, and 48% of the small ones'. The outside check had 67 to 72%, and 38%.
The last contradiction was [a pause that outlasts a span](bugs/short-spans-underrate-the-longest-pause.md).
Each round found a new kind, so more are likely.
