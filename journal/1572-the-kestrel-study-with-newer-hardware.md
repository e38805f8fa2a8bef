# The Kestrel study with newer hardware

## The question

Does the advice stand after the new packet core, and do `doca-rtt`, fast CNPs or link credits change it? The study was made again with a release build of d2cb7c9f. Nothing on its pages was edited by hand.

## How it was run

The machine had four to six times as many runnable threads as cores, and one call of the script got two to five cores. So its searches and comparisons were started as three processes, into the same folder.
The script then found every run done, in 48 s, and wrote its results. The 452 runs took an hour. From the processes' shares of the cores, that is about 6 CPU-hours; it was not summed exactly. [It was 13.9](131-the-kestrel-study-after-the-fixes.md), for 481 runs.
With `--quick` and jobs of 1 MiB, the script takes 17 CPU-seconds.

## What changed since 8e71031c

| | Before | Now |
|---|---|---|
| The advice | `dcqcn` with 3 changes, confirmed on 10 seeds | 2 changes, on 14 seeds. `increase_period` at 55 µs is gone; the old page already showed that no requirement needed it |
| Its search | 80 runs, which was the whole budget | 58 |
| Its worst bus bandwidth | 9.95 GB/s | 9.99 |
| The assumptions under which it fails | 4 of 10 | The same four |
| Worst bus bandwidth of `dcqcn` by default | 4.4 GB/s | 3.96. Each port now draws its own marks |
| By default, with a buffer of 32 MiB | `dcqcn` is clearly first, with a read p99 of 6.82 ms | `hpcc` is first, as a trade-off. `dcqcn` has 6.96 ms, and the limit is 6.85 |
| By default, on `kestrel-lean` | `hpcc` is first, but not clearly | It is clearly first |

The row of 32 MiB shows that a clear verdict on five seeds can turn on a figure that is 0.4% from its limit. Every figure of `hpcc` is as it was.

## The newer mechanisms

| | Met by default | With the advised changes |
|---|---|---|
| `doca-rtt` | 2 of 5. Its worst bus bandwidth is 5.01 GB/s, against 3.96 | 5 of 5 |
| Fast CNP | 2 of 5. Bus bandwidth falls to 2.74 GB/s | 5 of 5, and no bystander is paused. Read p99 rises from 5.48 to 6.67 ms |
| Link credits | 1 of 5 | 4 of 5, with a read p99 of 12.4 ms |

None of them replaces the two changes. No search was run under any of them, so their own parameters might do better. The script had tried the two kinds of switch only with default settings. It now gives them the advised changes too, since that is the fabric that a buyer would run.

## The page

It had 4,258 words, and has about 2,250. The causes, the ranking of all schemes, the pair under other assumptions, the searches, the gaps of the export and the scenario's assumptions are in `validation/kestrel-tables.md`.
The sections no longer repeat the summary's sentences. The page has gained a list of its limits.
