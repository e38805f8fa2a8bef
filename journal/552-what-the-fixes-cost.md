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

## From c35146c9 to e9df5c3b

The two were timed in turn on 32 free cores. Each cell has the three runs in their order, in seconds.

| Command | c35146c9 | e9df5c3b |
|---|---|---|
| `run kestrel-real.toml --seeds 5` | 23.8, 16.7, 16.4 | 20.3, 17.4, 19.8 |
| `run kestrel-split.toml` | 3.59, 2.99, 3.06 | 3.50, 3.19, 3.34 |
| `run llama-slice.toml` | 14.8, 11.6, 11.4 | 12.9, 12.2, 12.9 |
| `run moe-slice.toml` | 21.2, 16.8, 17.3 | 17.6, 18.0, 19.3 |
| `run kestrel-pinned --profile ideal` | 8.8, 7.4, 7.8 | 8.1, 7.8, 8.5 |
| `run kestrel --seeds auto` | 19.8, 16.5, 17.1 | 17.8, 16.0, 18.7 |
| `run llama-70b --engine sampled` | 21.9, 19.6, 19.8 | 22.2, 20.1, 22.6 |
| `run llama-70b --engine fluid` | 14.7, 12.5, 11.3 | 14.1, 12.4, 13.6 |
| `advise kestrel-real.toml` | 65.1, 57.7, 57.1 | 60.0, 54.9, 60.0 |
| `cargo build --release`, once | 192 | 184 |

The new medians are 4% to 18% higher, and 9% for the nine commands together. All but that of sampled `llama-70b` lie inside the old range, and the machine's own speed changed by a fifth between rounds. So these runs neither show nor rule out a cost of about a tenth.
