# A cheaper first look at a candidate

## The problem

Most candidates fail, and a search needs only their order.

## The fluid engine

One run of Kestrel on one thread, with its report. The packet engine has become faster since.

| Configuration | Packets, CPU-s | Fluid, CPU-s | Bus bandwidth: packets / fluid |
|---|--:|--:|---|
| As it is | 31.7 | 9.4 | 6.13 / 5.85 |
| 4 split QPs and a priority for storage | 68.4 | 30.1 | 9.99 / 10.7 |

A fluid run cost 30% to 44%, every pass would have to be repeated, and that adds a round. So it does not screen packet runs.
It does screen sampled runs, each of which contains a fluid run and cannot be stopped early. That gain is not measured.

## Stopping at a certain miss

A rule sees the records at each barrier. It bounds each read by its deliveries so far, and each collective by the bytes that its slowest host has left at line rate.
A run that is not stopped is a full run, so passes cost nothing more and no round is added. I chose that over a fixed prefix for all candidates, which I did not build.

In the search of Kestrel, 16 of 45 runs stopped, at 25% to 67% of their transmissions. They had 1.23 G in place of about 2.75 G, which saves 19% of the search's transmissions.

| Wrong guess | What happened | Now |
|---|---|---|
| The pace so far predicts the end | An early incast gave 1.71 GB/s for a run that ends at 6.07 | A forecast can show that a change helps, but never that it is useless. The closest estimate gets a full run |
| The share of time paused so far is the figure | It read 89% for an iteration that ends at 29% | It is spread over the forecast time, which reads too low (4%) |

The rule has state, so such runs take no checkpoints, and long ones are not stopped. It does not watch `paused_share`, which needs paths. That would stop Kestrel's failures sooner.
