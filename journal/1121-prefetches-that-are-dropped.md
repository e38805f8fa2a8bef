# 1121: Prefetches into the first-level cache are dropped

## The problem

On `llama-slice`, the first read of a packet took 8 of the hosts' 46 ns for each transmission, although the packet had been prefetched a whole host earlier. [1031](1031-prefetching-in-batches.md) had seen the same, and blamed page walks.

## The measurement

A small C program prefetched random lines of 8 MB in batches, two batches before it used them, with 13 ns of other work for each line. It ran once, on a virtual Zen 4 whose other cores were busy. Figures are ns for each line, with that work.

| Lines in a batch | `prefetchw` | `prefetcht0` | `prefetcht2` | `prefetchw`, spread over the work |
|--:|--:|--:|--:|--:|
| 16 | 16 | 16 | 18 | 15 |
| 64 | 51 | 56 | 18 | 17 |
| 256 | 82 | 71 | 20 | 17 |

Without prefetches a line took 113 ns. With 128 MB the figures were alike, so page walks are not the cause. The processor evidently drops prefetches into the first level once its buffers for misses are full, and keeps those into the second.

## The choice

All prefetches now go to the second level, except two that the NIC's loop issues three packets ahead. The instruction was swapped in a finished program, so nothing else differs between these columns. The three shared one core.

| The hosts' ns for each transmission | `prefetchw` | `prefetcht2` before hosts run | `prefetcht2` everywhere |
|---|--:|--:|--:|
| `llama-slice` | 55 | 42 | 43 |
| `kestrel-real`, DCQCN | 67 | 62 | 62 |
| `kestrel-real`, HPCC | 87 | 75 | 74 |
| `hall-rings`, trimmed | 123 | 105 | 101 |

The switches' time changed by 4% or less.

`prefetchw` had been chosen because a line that another core wrote last is otherwise requested twice. So both were also timed on two threads, in turn. The machine's noise is larger than any difference.

| Seconds, three runs | `prefetcht2` | `prefetchw` |
|---|--:|--:|
| `kestrel-real`, HPCC, 3 ms | 2.66, 3.84, 3.76 | 2.83, 4.25, 3.84 |
| `moe-slice`, 3 ms | 2.47, 4.01, 3.44 | 3.33, 3.71, 3.37 |

More threads, and other makers' processors, were not measured.
