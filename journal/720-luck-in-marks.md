# Luck in marks

## The problem

Four known contradictions were all under a DCQCN. We had taken them for errors of the fluid model, and two for regressions of [journal 601](601-shortcuts-only-in-large-runs.md). Other seeds showed otherwise.

| Last delivery of a small incast, in µs | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Packets | 445 | 422 | 471 | 397 | 167 | 463 |
| Fluid | 472 | 168 | 462 | 168 | 430 | 451 |

Both engines have both results. They draw different marks, and three packet runs whose switches differ by 1 ns draw nearly the same, so their agreement had hidden the luck.

## Options

| Option | Why, or why not |
|---|---|
| Undo journal 601 | It would move the contradictions to other seeds |
| Repeat the fluid pass with other draws | Eight passes would still miss a result of one chance in three 4% of the time, and would cost more than the packets of a small run. It was not built |
| No bounds wherever DCQCN can be marked | Every verdict on a large fabric would be unsure |
| **A gap whose size is what the scheme loses by two CNPs** | Chosen. It has no fitted constant, and follows a user's parameters and plug-ins |

The scheme's own law gets two CNPs and then its ticks, and the time that it loses is summed. One CNP would not show whether it lowers its target rate.
The interval reaches at least that far from the figure. The time is not added to the ends, so the gap is named only where it decides something.

It is a rule of thumb and no proof. A QP can be unlucky more than once.
