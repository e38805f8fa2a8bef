# The round against the release

`bench/commands.py` ran for the release 8e71031c and for commit 171ee208 in turn, three times each and with no warm-up, on 32 idle cores. No run is left out. Figures are medians and ranges, and a ratio is the new median over the release's.
The later commits change only the estimates and the cluster. Each build was made once, in 200 s and 193 s.

**Every goal of issue 70 is missed.** The slices take 0.565 of the release's time, which is worse than the 0.53 of [journal 1290](1290-the-new-core-against-its-goals.md). The release's own rounds differ by 30%, so neither that loss nor [the gain of 3%](1530-around-the-packets.md) shows beyond the noise.
Journals [1530](1530-around-the-packets.md), [1542](1542-what-is-left-on-kestrel.md) and [1323](1323-what-is-left-between-threads-and-their-goals.md) say what is left between us and each goal.

**`llama-70b --engine sampled` is seven times slower.** Its estimate of the read p99 is 8.6 ms against a limit of 11 ms, which is unsure, so it [goes on with every packet](1381-going-on-until-it-is-known.md). We had not timed that rule on this scenario.
It would be cheaper to spend packets only on the reads. That was not built.

## Whole commands

| command | release wall s | new wall s | ratio | release CPU s | new CPU s | ratio | wall gain larger than the release's range |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel | 20.39 (19.16 to 23.84) | 17.21 (15.43 to 18.01) | 0.84 | 580 (541 to 663) | 497 (443 to 514) | 0.86 | no |
| kestrel-real | 18.82 (18.53 to 21.35) | 17.43 (15.35 to 17.53) | 0.93 | 535 (534 to 609) | 500 (441 to 502) | 0.93 | no |
| kestrel-split | 3.20 (3.19 to 3.44) | 3.45 (3.29 to 3.63) | 1.08 | 79 (77 to 85) | 80 (75 to 81) | 1.01 | no, slower |
| kestrel-pinned | 8.32 (7.98 to 9.21) | 8.39 (7.92 to 8.70) | 1.01 | 249 (239 to 276) | 251 (235 to 261) | 1.01 | no, slower |
| incast | 1.46 (1.44 to 1.48) | 1.36 (1.35 to 1.44) | 0.93 | 2 (2 to 2) | 2 (2 to 2) | 1.00 | yes |
| llama-slice | 11.99 (11.57 to 13.01) | 10.64 (9.53 to 11.07) | 0.89 | 311 (304 to 357) | 314 (281 to 326) | 1.01 | no |
| moe-slice | 17.48 (16.92 to 19.00) | 13.70 (11.68 to 14.60) | 0.78 | 508 (488 to 563) | 419 (356 to 444) | 0.82 | yes |
| llama-70b sampled | 22.37 (21.26 to 23.01) | 153.71 (142.59 to 160.27) | 6.87 | 598 (569 to 620) | 4510 (4275 to 4691) | 7.54 | no, slower |
| llama-70b fluid | 13.43 (13.14 to 13.59) | 12.32 (12.29 to 12.43) | 0.92 | 393 (384 to 402) | 363 (363 to 367) | 0.92 | yes |
| advise | 60.53 (58.47 to 66.08) | 53.82 (52.47 to 54.65) | 0.89 | 1546 (1493 to 1693) | 1331 (1292 to 1346) | 0.86 | no |

## Four slices on 1 and 8 threads

Wall seconds under dcqcn, four slices side by side. Efficiency is the median on 1 thread over 8 times the median on 8.

| slice | release, 1 | release, 8 | efficiency | new, 1 | new, 8 | efficiency | ratio, 1 | ratio, 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hall-alltoall | 37.70 (37.45 to 41.37) | 9.87 (9.76 to 12.83) | 48% | 15.79 (15.25 to 16.01) | 4.92 (4.76 to 5.00) | 40% | 0.42 | 0.50 |
| hall-gradients | 21.57 (21.01 to 23.60) | 7.05 (7.04 to 8.85) | 38% | 11.28 (11.16 to 11.38) | 3.57 (3.35 to 3.63) | 39% | 0.52 | 0.51 |
| hall-quiet | 23.01 (22.99 to 24.07) | 9.66 (9.11 to 11.34) | 30% | 16.32 (16.15 to 16.52) | 5.85 (5.63 to 5.90) | 35% | 0.71 | 0.61 |
| hall-rings | 22.03 (21.96 to 24.13) | 7.64 (7.43 to 9.63) | 36% | 11.73 (11.59 to 11.87) | 4.12 (4.09 to 4.17) | 36% | 0.53 | 0.54 |

## The 32 slice cases

CPU seconds, one thread each, all 32 side by side.

| slice | scheme | release | new | ratio |
| --- | --- | --- | --- | --- |
| hall-alltoall | dcqcn | 53.0 (52.6 to 64.5) | 24.6 (23.0 to 26.9) | 0.464 |
| hall-alltoall | hpcc | 65.2 (63.8 to 81.9) | 35.9 (35.3 to 39.9) | 0.551 |
| hall-alltoall | sprayed | 64.0 (61.3 to 80.0) | 36.8 (35.2 to 37.7) | 0.575 |
| hall-alltoall | trimmed | 54.0 (52.1 to 66.9) | 28.0 (27.7 to 32.8) | 0.519 |
| hall-checkpoint | dcqcn | 30.9 (30.4 to 39.5) | 19.4 (19.1 to 19.8) | 0.628 |
| hall-checkpoint | hpcc | 44.2 (42.1 to 57.8) | 33.6 (31.2 to 36.1) | 0.760 |
| hall-checkpoint | sprayed | 65.7 (64.7 to 86.5) | 36.4 (35.8 to 39.4) | 0.554 |
| hall-checkpoint | trimmed | 80.5 (74.3 to 94.0) | 43.3 (41.6 to 44.2) | 0.538 |
| hall-expert-rings | dcqcn | 58.6 (54.9 to 71.4) | 16.7 (14.9 to 17.6) | 0.285 |
| hall-expert-rings | hpcc | 65.6 (63.2 to 81.3) | 26.1 (25.8 to 27.7) | 0.398 |
| hall-expert-rings | sprayed | 67.1 (63.9 to 80.3) | 24.2 (23.9 to 28.3) | 0.361 |
| hall-expert-rings | trimmed | 64.2 (61.3 to 77.9) | 23.7 (21.8 to 24.3) | 0.369 |
| hall-gradients | dcqcn | 34.2 (32.0 to 41.3) | 17.5 (17.0 to 19.7) | 0.512 |
| hall-gradients | hpcc | 47.2 (46.6 to 60.1) | 33.1 (31.5 to 34.0) | 0.701 |
| hall-gradients | sprayed | 55.0 (53.8 to 69.2) | 32.8 (32.7 to 33.2) | 0.596 |
| hall-gradients | trimmed | 43.9 (43.1 to 55.2) | 25.7 (25.6 to 27.2) | 0.585 |
| hall-quiet | dcqcn | 33.5 (29.7 to 41.1) | 23.0 (21.6 to 24.0) | 0.687 |
| hall-quiet | hpcc | 61.5 (54.9 to 72.4) | 40.6 (38.1 to 42.5) | 0.660 |
| hall-quiet | sprayed | 79.6 (72.6 to 98.6) | 49.9 (46.8 to 50.0) | 0.627 |
| hall-quiet | trimmed | 67.8 (63.4 to 85.2) | 41.0 (39.5 to 44.6) | 0.605 |
| hall-research | dcqcn | 39.7 (38.5 to 48.3) | 14.9 (14.1 to 18.9) | 0.375 |
| hall-research | hpcc | 53.4 (50.3 to 66.0) | 27.9 (26.8 to 30.7) | 0.522 |
| hall-research | sprayed | 59.4 (56.1 to 72.3) | 28.3 (26.8 to 30.3) | 0.476 |
| hall-research | trimmed | 49.6 (46.0 to 58.4) | 19.5 (18.6 to 20.6) | 0.393 |
| hall-rings | dcqcn | 31.6 (31.4 to 46.5) | 18.9 (18.9 to 19.7) | 0.598 |
| hall-rings | hpcc | 50.1 (48.4 to 66.6) | 33.7 (33.5 to 38.1) | 0.673 |
| hall-rings | sprayed | 48.2 (47.2 to 64.9) | 29.2 (28.8 to 32.4) | 0.606 |
| hall-rings | trimmed | 41.8 (39.6 to 56.0) | 23.4 (23.1 to 25.0) | 0.560 |
| hall-trees | dcqcn | 53.5 (52.6 to 68.9) | 51.8 (51.2 to 54.6) | 0.968 |
| hall-trees | hpcc | 70.3 (65.7 to 84.3) | 69.6 (65.8 to 72.0) | 0.990 |
| hall-trees | sprayed | 76.8 (74.4 to 94.4) | 68.4 (64.3 to 69.8) | 0.891 |
| hall-trees | trimmed | 71.5 (69.9 to 88.6) | 54.0 (54.0 to 59.4) | 0.755 |

- Geometric mean of the ratios: **0.565**
- Without hall-trees: **0.529**
- At or under 0.5: **8 of 32**
- Worst: **hall-trees under hpcc, 0.990**; best: hall-expert-rings under dcqcn, 0.285
- The script's own geometric mean: release 53.81 (51.55 to 67.43), new 30.28 (29.51 to 32.57); ratio 0.563. Pair by pair: 0.483, 0.587, 0.548.
- The release's first run was the slowest and waited most for the host (22.21 s, against 2.14 and 2.71). It is kept, and widens the release's ranges.

## The estimates, on the last model

`validate corpus validation/halls/second` ran once more at cf163d05, after [the change to shared QPs](1595-all-to-alls-behind-rings.md). The sampled engine decided 159 of 256 marks, and none was contradicted.
Nine figures in ten were within 1.1% for iterations, 7.9% for bandwidths and 14.0% for read tails. The last was 12.6% before that change.

## The main job, on the last model

Do the twelve sampled runs of `hall-16k` still take under 20 minutes, and decide as many marks? That needs 32 idle cores, so it is asked of a borrowed machine.

**With the round's last code it took 756 s and 52.5 GB,** in one run, and 22,706 CPU-seconds. [The earlier run](1344-where-the-time-goes-now.md) took 671 s on another machine of that kind, so we cannot tell whether the code has become slower.
It decided 22 of its 28 marks, as before. Four of the others are the dense job's iteration, which is within 1.6% of its limit, and two are the worst transfer's time paused.
