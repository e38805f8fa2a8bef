# Full coverage surely failed a ring that meets incasts, and that packets pass

## How it showed

With eight times the load of `starter`, under `dcqcn` and on seed 9, three packet runs had a bus bandwidth of 5.65 to 5.77 GB/s. Full coverage gave 4.48, and at most 5.15.
On 5 of seeds 1 to 12 the interval lay wholly below the figure of packets, and on none above it.

## A wrong guess

That looked like a bias, and it is none.

| Measurement | Result |
|---|---|
| The fluid model's collective time against the mean of two packet runs, on seeds 1 to 50 | +1.5%, with a standard error of 3% |
| The standard deviation of that difference | 21% |
| The same between two packet runs whose switches differ by 1 ns | 23% |
| Seed 9 with switches of 692 to 708 ns | 4.21 to 6.49 GB/s, and 9 of the 17 are under 5.4 |

So 4.48 is a figure that packets have too, and the three runs that agreed did so by chance. The fault was an interval that left this luck out.

## Cause

The incasts of the first 2 ms cut some QPs of the ring to a few Gb/s. DCQCN then adds only 0.17 Gb/s a millisecond, so the unluckiest cut decides both iterations.
The first span has the luck of the packet run. Every later span starts with the fluid model's rates, and so with its luck. In those spans both engines obey the same rates, and agree within 7%.

| Seed | Packets, ms | Fluid, ms | Spans, ms | Lags of the spans, ms | Rates apart at the first hand-over |
|--:|--:|--:|--:|---|--:|
| 1 | 28.0 | 41.2 | 40.1 | −2.8, +0.3, +0.5 | 0.46 |
| 6 | 27.8 | 40.3 | 39.0 | −3.1, +0.2, +0.5 | 0.45 |
| 9 | 22.1 | 25.7 | 26.4 | −0.2, +0.8, 0.0 | 0.20 |
| 11 | 41.7 | 29.5 | 30.3 | +1.1, +0.5, +0.1 | 0.45 |

The width was scaled by the drift within spans, which cannot see an error that both engines start with.

## Fix

1. Each span compares the rates that its packets have at the next hand-over with those that the fluid model hands over. That difference scales the width, for as much of the traffic as comes while it lasts. [Journal 1500](../1500-the-rates-that-spans-inherit.md) has the options.
2. A run at full coverage that ends unsure is done again with packets, within `max_exact_work`, as any other sampled run is.

If that mark decides the verdict, it is now that of packets, and the figures are exact. **It is only unsure in a run that is too large for `max_exact_work`, or that surely fails another requirement.**
`starter` at this load does miss its limit on reads, so the example as it was filed has 4.79 GB/s, in an interval of 3.15 to 7.29.
Spans that run side by side cannot have the packets' rates, because those depend on the span before.

## Tests

`an_interval_allows_for_the_rates_that_spans_inherit`, and `a_run_whose_spans_leave_it_unsure_becomes_the_packet_run`.
