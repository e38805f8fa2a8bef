# The slices take two thirds of their time, and whole commands are no faster

Commit f26e5c4e was timed against the release, 8e71031c. Every goal of speed that was measured is missed.

| Work | Goal | Measured |
|---|---|---|
| The hall's eight slices under four schemes, on one thread | A third of the CPU time in the geometric mean | 0.67, or 0.64 for each transmission |
| The same | At most half in each case | 6 of 32 cases. The worst takes 1.22 times as long |
| `kestrel-real --seeds 5`, `llama-slice` and `moe-slice` | 3 times as fast | 1.00, 0.99 and 1.04 times |
| `kestrel-pinned`, and an incast with heavy pauses | 2 times | 0.94 and 0.82 times |
| The slices on 8 threads, `advise` on Kestrel, and the exact `hall-16k` | 75% efficient, 2.5 times, and 20 minutes in 6 GB | Not measured here |

## Method

Both release builds ran in turn, three times each and with no warm-up, on 32 idle cores of a virtual AMD EPYC. Figures are medians and ranges of whole commands.
The host was busy during the new build's second round and the release's third. In those the cores waited 87 and 77 s for it, against 3 to 13 s in the others. No run is left out.

The model differs between the commits in ECN's random numbers, NCCL's tuner and clear-to-sends, so the tables also give the work done.

## The slices

All 32 ran side by side with `--threads 1 --checkpoint-every never`, each to its own `until`. They shared the caches and the memory, so each costs more than it would alone.
A limit of 125 s cut two of the 192 runs, both in the third round. Neither is a median.

| Slice | Scheme | Before, CPU-seconds | After | Ratio | Million transmissions, before and after | Ratio for each transmission |
|---|---|--:|--:|--:|--:|--:|
| `alltoall` | `dcqcn` | 62.4 (60.4 to 75.3) | 34.8 (31.7 to 46.6) | 0.56 | 71.1, 71.1 | 0.56 |
| `alltoall` | `hpcc` | 79.5 (72.1 to 96.5) | 48.5 (42.9 to 56.5) | 0.61 | 118.6, 118.6 | 0.61 |
| `alltoall` | `sprayed` | 78.2 (73.7 to 93.9) | 49.1 (41.2 to 58.7) | 0.63 | 127.7, 127.7 | 0.63 |
| `alltoall` | `trimmed` | 65.1 (63.2 to 79.3) | 38.8 (35.2 to 50.9) | 0.60 | 91.0, 91.1 | 0.60 |
| `checkpoint` | `dcqcn` | 36.9 (35.6 to 48.3) | 26.2 (21.9 to 33.4) | 0.71 | 90.7, 90.6 | 0.71 |
| `checkpoint` | `hpcc` | 55.5 (54.7 to 68.3) | 41.4 (34.0 to 48.2) | 0.75 | 223.9, 223.9 | 0.75 |
| `checkpoint` | `sprayed` | 81.1 (76.9 to 107.5) | 57.4 (51.0 to 74.2) | 0.71 | 203.0, 202.9 | 0.71 |
| `checkpoint` | `trimmed` | 89.9 (87.6 to 116.3) | 61.4 (57.4 to 74.3) | 0.68 | 290.9, 291.0 | 0.68 |
| `expert-rings` | `dcqcn` | 70.1 (65.6 to 80.8) | 25.6 (23.0 to 33.2) | 0.37 | 48.1, 47.5 | 0.37 |
| `expert-rings` | `hpcc` | 76.7 (73.4 to 93.1) | 37.5 (30.5 to 43.1) | 0.49 | 83.9, 83.7 | 0.49 |
| `expert-rings` | `sprayed` | 78.3 (72.1 to 93.4) | 32.9 (29.1 to 41.5) | 0.42 | 88.5, 88.3 | 0.42 |
| `expert-rings` | `trimmed` | 74.4 (70.3 to 88.1) | 35.2 (28.6 to 42.3) | 0.47 | 60.3, 59.9 | 0.48 |
| `gradients` | `dcqcn` | 38.8 (37.3 to 45.1) | 25.4 (23.1 to 32.3) | 0.65 | 93.2, 93.2 | 0.65 |
| `gradients` | `hpcc` | 56.7 (55.5 to 72.7) | 41.9 (37.6 to 49.5) | 0.74 | 161.7, 161.7 | 0.74 |
| `gradients` | `sprayed` | 65.1 (64.1 to 81.3) | 46.5 (41.6 to 53.6) | 0.71 | 178.5, 178.5 | 0.71 |
| `gradients` | `trimmed` | 53.5 (51.8 to 64.2) | 35.9 (32.6 to 42.8) | 0.67 | 114.8, 114.8 | 0.67 |
| `quiet` | `dcqcn` | 37.8 (37.3 to 43.8) | 30.0 (23.9 to 35.7) | 0.79 | 218.8, 218.7 | 0.79 |
| `quiet` | `hpcc` | 71.8 (66.8 to 86.8) | 53.6 (47.8 to 60.5) | 0.75 | 435.7, 435.7 | 0.75 |
| `quiet` | `sprayed` | 95.2 (92.8 to over 125) | 71.6 (64.8 to 84.5) | 0.75 | 436.2, 436.2 | 0.75 |
| `quiet` | `trimmed` | 82.6 (78.5 to 112.6) | 58.1 (50.4 to 66.0) | 0.70 | 298.1, 298.1 | 0.70 |
| `research` | `dcqcn` | 45.4 (43.8 to 56.3) | 20.9 (19.3 to 26.7) | 0.46 | 79.8, 77.6 | 0.47 |
| `research` | `hpcc` | 64.3 (61.0 to 79.0) | 37.4 (31.1 to 44.1) | 0.58 | 149.4, 149.3 | 0.58 |
| `research` | `sprayed` | 71.1 (65.7 to 89.6) | 43.3 (38.8 to 51.5) | 0.61 | 149.8, 150.1 | 0.61 |
| `research` | `trimmed` | 56.5 (54.0 to 69.4) | 27.9 (27.1 to 35.3) | 0.49 | 96.3, 94.4 | 0.50 |
| `rings` | `dcqcn` | 41.0 (38.7 to 48.6) | 25.8 (23.6 to 33.8) | 0.63 | 91.3, 91.3 | 0.63 |
| `rings` | `hpcc` | 65.2 (58.7 to 75.4) | 45.3 (39.7 to 55.4) | 0.69 | 167.2, 167.2 | 0.69 |
| `rings` | `sprayed` | 61.8 (58.6 to 72.3) | 44.5 (35.9 to 53.9) | 0.72 | 170.8, 170.8 | 0.72 |
| `rings` | `trimmed` | 51.7 (48.8 to 59.1) | 33.9 (30.4 to 43.0) | 0.66 | 110.7, 110.7 | 0.66 |
| `trees` | `dcqcn` | 65.0 (61.7 to 82.8) | 79.6 (73.6 to 94.5) | 1.22 | 113.8, 160.3 | 0.87 |
| `trees` | `hpcc` | 80.8 (76.7 to 106.2) | 98.5 (91.7 to 113.2) | 1.22 | 173.0, 269.1 | 0.78 |
| `trees` | `sprayed` | 91.0 (84.3 to 119.2) | 107.4 (102.4 to at least 124) | 1.18 | 216.8, 280.0 | 0.91 |
| `trees` | `trimmed` | 84.3 (79.5 to 110.9) | 87.4 (82.4 to 103.7) | 1.04 | 150.0, 189.6 | 0.82 |
| Geometric mean | | | | 0.67 | | 0.64 |

- The three rounds give 0.67, 0.62 and 0.66. The schemes give 0.64, 0.70, 0.69 and 0.65, in the table's order.
- In all 28 cases but those of `trees`, the slowest new run beats the fastest old one. Their geometric mean is 0.62.
- `trees` makes 26% to 56% more transmissions before its `until`, and takes longer. The changes to the model are the likely cause, but that was not isolated.
- With set-up and the report, a transmission costs 300 ns in the geometric mean, and it cost 467.
- Part of the gain may lie outside the packet loop. In the release, `expert-rings` and `alltoall` spend about 40% and 25% of their time under DCQCN after the simulation. The phases were not timed apart.

## Whole commands on 32 cores

Both commits make the same number of transmissions, to the digits shown.

| `run` | Before, seconds | After | Times as fast | Before, CPU-seconds | After | Million transmissions |
|---|--:|--:|--:|--:|--:|--:|
| `kestrel-real.toml --seeds 5` | 21.63 (18.87 to 26.84) | 21.73 (21.54 to 31.34) | 1.00 | 618 (542 to 750) | 620 (616 to 780) | 2,514.0 |
| `llama-slice.toml` | 13.29 (12.33 to 16.58) | 13.37 (13.03 to 20.33) | 0.99 | 365 (328 to 440) | 338 (314 to 359) | 917.7 |
| `moe-slice.toml` | 18.79 (17.47 to 25.51) | 18.06 (17.40 to 29.44) | 1.04 | 554 (512 to 717) | 546 (528 to 574) | 816.0 |
| `kestrel-pinned --profile ideal` | 8.91 (7.84 to 11.22) | 9.51 (8.91 to 13.08) | 0.94 | 268 (236 to 329) | 282 (268 to 330) | 1,116.0 |
| `incast --scheme pfc-only --set reads.bytes=32MiB` | 1.53 (1.48 to 2.00) | 1.87 (1.67 to 2.05) | 0.82 | 2.1 (2.1 to 4.3) | 2.6 (2.6 to 2.8) | 4.2 |
| Geometric mean | | | 0.95 | | | |

Every new median of wall time lies within the release's range, so these runs show neither a gain nor a loss. Why the slices' gain is absent here was not profiled.

The incast sends 1,128,439 pause frames in both. It took about a quarter more CPU time in two rounds of three, and may really be slower. It also [records what set each pause off](981-recording-what-set-a-pause-off.md), which the release does not.

## The build and the digests

Each commit was built once, with the crates fetched. The release took 201 s and 30.1 CPU-minutes, and the new commit 197 s and 25.9. [Journal 901](901-the-release-builds-cpu-time.md) measured 180 s and 24.5 on another machine.

[The five reference digests](../docs/benchmarks.md#the-reference-results) under HPCC are unchanged. All five under DCQCN are new, as ECN's new random numbers would make them.
Those of `kestrel-pinned` were the same in all three rounds, and the others were made once.
