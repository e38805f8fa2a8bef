# Results that a real switch gives

## The problem

`run starter` said that `dcqcn` met `overflow = "none"` and that no queue had overflowed. It then added that a real switch would have dropped packets. `kestrel` did the same.
Both set `switch.queue_limit`, at which the model pauses a lossless queue's senders and a real switch drops. The limit also changed the answer:

| `starter` under 578639dc, seed 1 | With the limit of 1 MB | Without |
|---|--:|--:|
| Read p99 under `dcqcn` | 1.33 ms | 1.32 ms |
| Read p99 under `hpcc`, against 2 ms | 2.04 ms | 1.47 ms |
| Time paused under `dcqcn` | 85.7% | 39.2% |

## The scenarios

`kestrel`, `kestrel-lean` and `starter` have no limit now, and a test keeps it out of every shipped scenario that states requirements. The Kestrel study no longer asks what lifting it would do.
On seed 1 of `kestrel`, no queue overflows and the lossless watchdog never acts, so the verdict has no caveat. `dcqcn` meets two of the five requirements, and comes first.

`incast` keeps its limit to show one queue filling, and `kestrel-pinned` never changes. `victim`, `deadlock`, `pause-storm` and `live` keep theirs too. They state no requirements, and show a mechanism.
We tried `victim` without it. Its victims still got 0.263% of their controls' throughput, but the lossless watchdog acted under two of its three schemes, so that result is no nearer to a real switch.

## A queue at its limit is overflow

| Option | Outcome |
|---|---|
| The model drops there | `incast` and `kestrel-pinned` must not change |
| Add the queues to the figure of `overflow` | The figure would no longer be the packets dropped, and `at most 100` would still pass |
| Keep the figure, and mark its source as meeting no limit | Chosen. A load that never finished is treated in the same way |

`Metrics::meets` reads that mark, so `run`, sweeps, `advise`, `tune`, `buffer` and `serve` agree. `drops` includes overflow, so it has the mark too. `check` still judges real drops.
`buffer` asks for no overflow by default, so it now finds no size for a scenario whose limit is always reached, and says why.

Run folders are measured again when they are read, so old ones get the new verdict. Figures that an earlier build stored on a cluster lack the mark. Their verdict keeps its warning.

## Hardware

- If the lossless watchdog acted on any seed, the scheme's hardware is `not_on_sale`, in a verdict and in advice. The next command then runs it with a real switch's watchdog.
  `advise` does not yet prefer a candidate under which the watchdog never acts.
- A preset with more buffer than its chip has needs `other_switches`. Less is standard, since a chip can be configured to use less. The model cannot read the presets, so it has their sizes in a table, which a test compares with them.

## Smaller fixes

- A scheme that was run alone and lost part of its load is no longer said to have finished (`a_scheme_that_lost_part_of_its_load_is_not_said_to_have_finished`).
- From [133](133-the-testers-leads.md): a requirement on `fairness` under the tag of a load of writes was refused. That is fixed (`a_load_of_writes_can_be_held_to_a_fairness`).
- From 133: two variants swapped places when a third lost messages. That is fixed by [140](140-one-key-for-the-ranking.md) (`any_two_ranked_variants_are_in_the_order_that_they_have_alone`).
