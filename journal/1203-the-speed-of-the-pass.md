# The speed of the fluid pass

The goal is twice the speed of commit 8e71031c, and about 1,000 core-seconds for one pass of `hall-16k`. **It is met for all-to-alls and for the rings of the experts, and missed for the rest.**
The gains are those of [joined units](1200-joined-units.md), of [fewer ACKs](1201-telemetry-in-large-runs.md), and of prefetches into the second-level cache.

## Against 8e71031c

`crates/fluid/examples/pass.rs` runs the engine without its recorder. The cells are CPU-seconds, then and now, with about 1 s of set-up in each. The machine had five times more work than cores, so the two builds of a slice ran at once on one core. Each cell is one run, with steps of 10 µs.

| Slice of `hall-16k` | DCQCN | HPCC | Sprayed | Trimmed |
|---|---|---|---|---|
| `hall-alltoall`, 20 ms | 10.3, 3.3 | 15.4, 5.2 | 9.8, 2.0 | 8.7, 1.4 |
| `hall-expert-rings`, 5 ms | 8.1, 3.7 | 9.8, 4.3 | | |
| `hall-rings`, 4 ms | 9.2, 5.7 | 10.5, 7.2 | | |
| `hall-gradients`, 8 ms | 5.9, 4.4 | 7.0, 6.0 | | |
| `hall-checkpoint`, 20 ms | 4.5, 4.3 | 5.7, 5.7 | | |
| `hall-quiet`, 200 ms | 2.0, 1.8 | 2.5, 2.5 | | |
| All of `hall-512`, side by side on any cores | 63, 48 | 79, 65 | | |

Since 8e71031c, [a correction](966-turns-under-telemetry.md) had doubled the cost of HPCC. With it, `hall-alltoall` took 25 to 28 s and `hall-512` 175 s.
`hall-512` gains little because its leaves have 8 servers and a fifth of its servers are strays, so most of its QPs cross a spine, and because its rings of 8 ranks are too short to be joined.

The peak memory of `hall-alltoall` fell by a third, and that of the other slices moved by less than 10%.

## Whole runs

| Run | Result |
|---|---|
| `mix-4096` under `ecmp` | 683 CPU-seconds on two threads, with their spinning, and 2.0 GB. Before, it had not reached 100 ms of its 7.6 s after 100 s |
| `hall-16k` under HPCC | Stopped at 0.7 s, with 29% of its transmissions, after 520 CPU-seconds on three threads and with 1.7 GB. At that pace the pass takes 1,800, which misses the goal |

## The time left

[Journal 1241](1241-the-time-left.md) counts 0.6 transmissions for each packet and peer of an all-to-all. A joined one now counts as if it had at most four peers. The traces of `hall-512` suggest eight, and the slices of `hall-16k` fewer than two, since the cost follows the share of QPs that cross spines. No whole run has checked the estimate since.

## What stands in the way

A visit of a QP still touches some 20 cache lines in each of two phases. The profile is flat, and a fifth of it waits in prefetches.

1. QPs that are in no bundle are most of the visits. A QP whose hot fields fill four lines, with its scheme's state apart, should halve their cost and their memory.
2. The short LL128 rings of gradient buckets cost two to three times as much for each packet as the joined rings. Bundling their QPs without joining their messages would keep the drift of their channels.
3. Reads, checkpoints and background messages have one QP for each route already.

One change has no measured gain: a link's load now lies in one cache line, and the second ACK of a QP is prefetched.
