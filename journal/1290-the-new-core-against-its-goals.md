# The slices take just over half their time, and whole commands gain up to a quarter

Commit adad9281 was timed against the release, 8e71031c. Every goal of speed that was measured is still missed. [Journal 1060](1060-the-packet-engine-against-its-goals.md) has the same comparison for f26e5c4e.

| Work | Goal | At f26e5c4e | Measured |
|---|---|---|---|
| The hall's eight slices under four schemes, on one thread | A third of the CPU time in the geometric mean, and then a quarter | 0.67 | 0.53, or 0.50 without `trees` |
| The same | At most half in each case | 6 of 32 cases | 9 of 32. The worst is 1.02, or 0.67 without `trees` |
| `kestrel-real --seeds 5`, `llama-slice` and `moe-slice` | 3 times as fast | 1.00, 0.99 and 1.04 | 1.24, 1.05 and 1.22 times |
| `kestrel-pinned`, and an incast with heavy pauses | 2 times | 0.94 and 0.82 | 1.10 and 0.90 times |
| The slices on 8 threads | 75% efficient | | Not measured here. It was [40% to 62%](946-where-eight-threads-lose-their-time.md) before the new core |
| `advise` on Kestrel | 2.5 times | | Not measured |
| The exact `hall-16k` | 20 minutes, in 6 GB | | Not measured here. See [journal 1261](1261-every-packet-of-the-hall.md) |

## Method

Both release builds ran in turn, three times each and with no warm-up, on 32 idle cores of a virtual AMD EPYC. Each round ran the five whole commands one by one, and then the slices. Figures are medians and ranges, and no run is left out.
The cores waited for their host for 24, 39 and 21 s in the release's rounds, and for 4, 12 and 31 s in the new build's. That favours the new build a little, and its third round has most of its worst times.

Commit 0d189cbd came afterwards, and checks the sprayer's invariants at every barrier again. Its cost is not in these figures.

## The slices

All 32 ran side by side with `--threads 1 --checkpoint-every never`, each to its own `until`, so they shared the caches and the memory. None reached the limit, which was 121 to 130 s.
Since the release, [the tuner](920-the-tuner-and-a-latency-for-each-protocol.md) makes `trees` run rings. That is other work, with 26% to 56% more transmissions, so the mean is also given without it.

| Slice | Scheme | Before, CPU-seconds | After | Ratio | Million transmissions, before and after | Ratio for each transmission |
|---|---|--:|--:|--:|--:|--:|
| `alltoall` | `dcqcn` | 59.1 (58.2 to 66.0) | 26.3 (25.8 to 26.7) | 0.44 | 71.1, 71.1 | 0.44 |
| `alltoall` | `hpcc` | 73.1 (72.3 to 83.4) | 41.7 (39.8 to 42.8) | 0.57 | 118.6, 118.6 | 0.57 |
| `alltoall` | `sprayed` | 74.0 (72.6 to 78.2) | 38.3 (37.8 to 40.1) | 0.52 | 127.7, 127.7 | 0.52 |
| `alltoall` | `trimmed` | 61.8 (61.5 to 68.3) | 30.8 (30.6 to 30.8) | 0.50 | 91.0, 91.1 | 0.50 |
| `checkpoint` | `dcqcn` | 35.1 (33.9 to 37.6) | 20.6 (19.9 to 20.8) | 0.59 | 90.7, 90.6 | 0.59 |
| `checkpoint` | `hpcc` | 52.2 (52.1 to 56.4) | 35.0 (34.1 to 36.2) | 0.67 | 223.9, 223.9 | 0.67 |
| `checkpoint` | `sprayed` | 79.5 (78.9 to 84.0) | 41.1 (41.0 to 41.3) | 0.52 | 203.0, 202.9 | 0.52 |
| `checkpoint` | `trimmed` | 91.5 (88.6 to 93.3) | 47.6 (45.6 to 47.6) | 0.52 | 290.9, 291.0 | 0.52 |
| `expert-rings` | `dcqcn` | 65.9 (65.0 to 72.0) | 17.1 (16.9 to 17.6) | 0.26 | 48.1, 47.5 | 0.26 |
| `expert-rings` | `hpcc` | 75.7 (72.9 to 81.5) | 28.5 (28.4 to 29.0) | 0.38 | 83.9, 83.7 | 0.38 |
| `expert-rings` | `sprayed` | 75.8 (74.6 to 80.5) | 25.1 (25.1 to 25.8) | 0.33 | 88.5, 88.3 | 0.33 |
| `expert-rings` | `trimmed` | 72.0 (71.1 to 77.7) | 24.9 (24.7 to 25.3) | 0.35 | 60.3, 59.9 | 0.35 |
| `gradients` | `dcqcn` | 36.3 (35.7 to 41.0) | 19.0 (18.8 to 19.0) | 0.52 | 93.2, 93.2 | 0.52 |
| `gradients` | `hpcc` | 56.2 (53.9 to 60.0) | 33.9 (33.6 to 34.5) | 0.60 | 161.7, 161.7 | 0.60 |
| `gradients` | `sprayed` | 64.1 (63.8 to 69.9) | 35.3 (33.5 to 35.9) | 0.55 | 178.5, 178.5 | 0.55 |
| `gradients` | `trimmed` | 51.0 (51.0 to 54.3) | 26.9 (26.4 to 28.4) | 0.53 | 114.8, 114.8 | 0.53 |
| `quiet` | `dcqcn` | 38.5 (38.0 to 39.8) | 24.8 (24.6 to 25.0) | 0.64 | 218.8, 218.7 | 0.64 |
| `quiet` | `hpcc` | 69.1 (67.8 to 75.0) | 44.5 (44.1 to 44.8) | 0.64 | 435.7, 435.7 | 0.64 |
| `quiet` | `sprayed` | 98.2 (90.1 to 98.4) | 51.6 (50.5 to 52.9) | 0.53 | 436.2, 436.2 | 0.53 |
| `quiet` | `trimmed` | 81.0 (78.0 to 85.1) | 43.5 (43.2 to 43.8) | 0.54 | 298.1, 298.1 | 0.54 |
| `research` | `dcqcn` | 42.1 (42.1 to 48.1) | 16.7 (16.5 to 17.0) | 0.40 | 79.8, 77.6 | 0.41 |
| `research` | `hpcc` | 59.8 (59.5 to 65.9) | 30.9 (30.3 to 32.5) | 0.52 | 149.4, 149.3 | 0.52 |
| `research` | `sprayed` | 67.8 (66.6 to 71.9) | 28.9 (28.8 to 29.7) | 0.43 | 149.8, 150.1 | 0.43 |
| `research` | `trimmed` | 52.7 (52.6 to 57.5) | 21.0 (19.8 to 21.3) | 0.40 | 96.3, 94.4 | 0.41 |
| `rings` | `dcqcn` | 37.1 (35.0 to 45.3) | 19.7 (18.9 to 19.8) | 0.53 | 91.3, 91.3 | 0.53 |
| `rings` | `hpcc` | 59.9 (59.8 to 67.4) | 37.4 (36.9 to 38.6) | 0.62 | 167.2, 167.2 | 0.62 |
| `rings` | `sprayed` | 58.0 (57.0 to 64.2) | 31.5 (31.1 to 32.6) | 0.54 | 170.8, 170.8 | 0.54 |
| `rings` | `trimmed` | 47.6 (47.2 to 54.5) | 26.0 (25.3 to 26.3) | 0.55 | 110.7, 110.7 | 0.55 |
| `trees` | `dcqcn` | 60.0 (59.7 to 66.8) | 60.0 (59.2 to 62.6) | 1.00 | 113.8, 160.3 | 0.71 |
| `trees` | `hpcc` | 77.3 (75.6 to 86.7) | 78.5 (77.4 to 80.2) | 1.02 | 173.0, 269.1 | 0.65 |
| `trees` | `sprayed` | 89.0 (85.2 to 95.6) | 76.0 (75.0 to 76.4) | 0.85 | 216.8, 280.0 | 0.66 |
| `trees` | `trimmed` | 79.7 (77.8 to 88.4) | 64.3 (62.6 to 64.4) | 0.81 | 150.0, 189.6 | 0.64 |
| Geometric mean | | | | 0.53 | | 0.52 |
| The same, without `trees` | | | | 0.50 | | 0.50 |
| The same, of `trees` alone | | | | 0.91 | | 0.66 |

- The three rounds give 0.49, 0.54 and 0.55. The schemes give 0.51, 0.61, 0.52 and 0.51, in the table's order, so HPCC gains least.
- In all 28 cases but those of `trees`, the slowest new run beats the fastest old one.
- With set-up and the report, a transmission costs 230 ns in the geometric mean, and from 102 to 416 ns. The release takes 446 ns here, and took 467 in journal 1060.
- Part of the gain lies [before and after the simulation](1140-where-whole-commands-spend-their-time.md#the-start-and-the-end-of-a-slice). The phases were not timed apart.

## Whole commands on 32 cores

Both commits make the same number of transmissions, to the digits shown.

| `run` | Before, seconds | After | Times as fast | Before, CPU-seconds | After | Million transmissions |
|---|--:|--:|--:|--:|--:|--:|
| `kestrel-real.toml --seeds 5` | 22.85 (20.85 to 23.87) | 18.43 (18.13 to 20.69) | 1.24 | 632 (594 to 669) | 523 (515 to 568) | 2,514.0 |
| `llama-slice.toml` | 14.31 (13.59 to 15.35) | 13.60 (12.33 to 15.17) | 1.05 | 375 (354 to 387) | 327 (325 to 341) | 917.7 |
| `moe-slice.toml` | 21.93 (21.81 to 22.69) | 17.92 (14.66 to 18.48) | 1.22 | 609 (608 to 612) | 449 (439 to 450) | 816.0 |
| `kestrel-pinned --profile ideal` | 9.85 (9.62 to 10.37) | 8.96 (8.21 to 9.94) | 1.10 | 293 (284 to 297) | 262 (240 to 276) | 1,116.0 |
| `incast --scheme pfc-only --set reads.bytes=32MiB` | 1.52 (1.47 to 1.54) | 1.68 (1.58 to 1.76) | 0.90 | 2.2 (2.1 to 2.6) | 2.4 (2.2 to 3.8) | 4.2 |
| Geometric mean | | | 1.10 | | | |

- On `kestrel-real` and `moe-slice`, the slowest new run beats the fastest old one. The ranges of `kestrel-pinned` overlap, and `llama-slice` shows no gain beyond the noise. All four take 11% to 26% less CPU time.
- The release was slower here than in journal 1060: `moe-slice` took 21.9 s, against 18.8. The new build's 17.9 s is no better than the 18.1 s that f26e5c4e took there, though its CPU time fell from 546 to 449 s.
- **The incast is slower than in the release** in all three rounds, as it was in journal 1060. Its digest and its 1,128,439 pause frames are the same in both. The cause was not profiled.

[Journal 1140](1140-where-whole-commands-spend-their-time.md) and [journal 1142](1142-steps-on-many-threads.md) show where the other commands spend their time.

## The build and the digests

Each commit was built once. The release took 181 s, including the fetching of crates, and the new commit 202 s, against a goal of 180. Their CPU time was not recorded.

In all three rounds, `kestrel-pinned` had [its reference digests](../docs/benchmarks.md#the-reference-results) under both schemes.

Commit b31ad3ba is the last with the earlier switch and NIC. It has the tag `before-new-core`.
