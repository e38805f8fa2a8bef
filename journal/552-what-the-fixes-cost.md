# What the fixes after c35146c9 cost

The two commits ran in turn on 32 idle cores, three times each. Each cell has the median and the range in seconds.

| Command | c35146c9 | ff81a9d7 |
|---|---|---|
| `run kestrel-real.toml --seeds 5` | 21.1 (20.9 to 22.8) | 21.3 (20.8 to 21.8) |
| `run llama-slice.toml` | 13.7 (13.3 to 14.1) | 13.8 (13.6 to 14.0) |
| `run llama-70b.toml --engine sampled` | 24.8 (24.7 to 26.2) | 31.7 (31.1 to 33.1) |

At ff81a9d7 all three marks of `llama-70b` were unsure, so it sampled 9.1% of its traffic in place of 6.2%. Two of [the gaps](530-gaps.md) were too cautious, and were then corrected.

| Command | c35146c9 | eed8ec8d |
|---|---|---|
| `run scenarios/kestrel.toml` | 22.4 (21.0 to 26.0) | 22.9 (20.5 to 23.7) |
| `run llama-70b.toml --engine sampled` | 26.0 (25.1 to 29.4) | 28.8 (26.7 to 29.6) |

Both verdicts are those of c35146c9. The cluster's saves, reuse and removals were not timed.

## From 581e0c9e to 58f549f9

The two were timed in turn, three times each, on 32 free cores. Each figure is the median, with the range. Every pair of ranges overlaps.

| Run | 581e0c9e | 58f549f9 |
|---|--:|--:|
| `llama-70b`, sampled | 25.9 s (25.8 to 27.9) | 23.9 s (23.5 to 26.4) |
| `llama-slice` | 13.1 s (12.1 to 13.7) | 13.0 s (12.4 to 13.4) |
| `llama-slice`, fluid | 1.55 s (1.44 to 1.56) | 1.53 s (1.49 to 1.61) |
| `experts`, fluid | 0.24 s (0.20 to 0.25) | 0.24 s (0.19 to 0.26) |
| `kestrel-split` | 3.34 s (3.17 to 3.41) | 3.34 s (3.31 to 3.41) |

`validate fluid` exited with 0 at 58f549f9. The cluster's throughput and the plug-ins' instruction counter were not timed.
