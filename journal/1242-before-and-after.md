# Whether a change exceeds the noise

## The problem

`compare` shows 40 to 120 metrics for each scheme, on as few as three seeds. It must not report luck as a change, it must find a real one, and it must take under 5 s on a result of `hall-16k`.

## The test

Each metric gets the verdict's own test, which is Student's t on the logarithms of paired ratios, widened by the intervals of estimates. The choice was how to allow for so many tests.

| Option | Against |
|---|---|
| 95% for each metric | One in twenty of the unchanged metrics is reported, which is several in every comparison |
| Bonferroni over all metrics, as a verdict has over its few | With 5 seeds and 40 metrics, t is 8.1 in place of 2.8, however many metrics have plainly changed |
| **Benjamini and Hochberg** | It bounds the share of false reports, and not the chance of any. But if nothing has changed, those are the same |

Only the last was built. Metrics that are equal on every seed are no tests, so they do not count. On `starter` with a quarter of the buffer and low ECN thresholds, it reports 22 of 42 metrics under `dcqcn` on 5 seeds, and 3 on 3 seeds.
On those 3 seeds another 20 are shown as changed on every seed.

Sides that share too few seeds are compared run by run in their order. Those differences are independent, so the same test holds. Welch's test would have more degrees of freedom, and would use the further seeds of the larger side, but would be a second test to keep.

## Where the figures are kept

A file in each run's folder would have to be known to the hashes, the cluster's bundles and the checks on users' files. `verdict.json` is already replaced and withdrawn with its runs, and names their digests, so it now has their figures.
They are used only if its receipt shows no edit, and the same code would take them again.

| Both sides | Wall time, on a machine with a load of 100 | CPU time |
|---|--:|--:|
| The fabric and the 33 tenants of `hall-16k` with small loads, fluid | 0.20, 0.26 and 0.64 s | 0.03 s |
| `hall-512` and `hall-512-scattered`, fluid | 0.46 s | 0.05 s |
| `hall-512` from the last release, packet against sampled, so that both are measured again | 7.7 s | 2.7 s |

No result of `hall-16k` with its whole load was at hand. Its stored figures are as many as those of the first row.
