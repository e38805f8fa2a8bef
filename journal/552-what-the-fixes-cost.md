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
