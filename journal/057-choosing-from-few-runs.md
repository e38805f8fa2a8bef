# Choosing from few runs: a sweep's best point, fresh seeds, and intervals from two seeds

An outside review found four places where a choice was presented with more merit than it had. None of the cures was a close call, so
only one version of each was built.

## A sweep's best point

The page starred the Pareto front of two fixed metrics. In the review's sweep only bus bandwidth failed, and a star went to the point with the
lowest bus bandwidth of all eight.

Each point is now held to its requirements on its worst seed, by the code that a verdict uses. Stars go only to points that pass. Among
those, the summary names the one with the most room under its tightest limit, which is also what tuning seeks. If none passes, it names the
nearest miss by the product of the factors by which a point misses. A verdict first counts the requirements that are met, but
[that can put a poor scheme first](028-reviewing-the-verdict.md), and a sweep has many more points with which to do so.

The plot shows the worst seed for a metric that has a requirement. With the mean, a failing point could lie on the passing side of its line.

A sweep may vary the requirements themselves, and a cluster's page has no scenario at hand. So each run's result carries its requirements.

## Seeds that chose nothing

`tuned.toml` had the first of the seeds that decided whether to keep each winner. It now has the first seed after those.

`buffer` had a worse form of the same fault, since it stops within 5% of what its own seeds need and was never checked on others.
With four 8-to-1 reads at random times and no pause allowed, a search on one seed gave:

| Searched on | Size found | Of the next 12 seeds, it passes on |
|---|--:|--:|
| Seed 1 | 13.5 MB | 12 |
| Seed 2 | 11.3 MB | 12 |
| Seed 3 | 9.51 MB | 11 |
| Seed 4 | 4.18 MB | 0 |

It now runs the size that it found on three further seeds, and says whether it holds. It does not then search again, because those seeds
would have chosen the size too. Our first regression test assumed that seed 1 would be too lucky, and it was not.

## Intervals from two seeds

With two seeds and nine schemes, a verdict printed an interval that ended at +614461807940054%. Intervals are
[Student's t on log ratios](023-paired-intervals.md). With one degree of freedom and 16 comparisons, t is about 200, and the exponential
of that many standard errors can be any size. The arithmetic was right, but the number says only that two seeds set no limit.

We kept the test, so that the measured coverage still holds, and changed how its ends are reported. A share or an index now stops at 1,
and a slowdown does not go under 1. Any other upper end that is more than ten times the larger figure is infinite, and the text then says
"too few seeds for an interval", or "or more" if the lower end settles the matter.

Slowdowns also had 1 added before their logarithms were taken, which was meant for metrics whose ideal is zero. Near a slowdown of 1 that
halved every difference, so a gap of 1.6% was called level. They are now compared by their ratio.

## A first place that costs more than it gains

One scheme ranked first for 4% more bus bandwidth, while its reads were 2.1 times slower and 41 µs inside their limit. Both schemes missed the
bandwidth, and room to spare on a requirement that is met counts for nothing.

We did not change the order, because the user's limit says that such reads are acceptable and the bandwidth is not. Instead the verdict now
states the price whenever the leader loses to a rival by 20% or more on one metric, and by more than it gains on any.
