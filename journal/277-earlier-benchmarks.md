# Earlier benchmarks of the pinned scenario and of the cluster

All of these are from before commit 578639dc. [The manual](../docs/benchmarks.md) has the current figures.

## The pinned benchmark

This entry is of commit `eebf2fc`, unless it names another. There, Kestrel means [`kestrel-pinned`](../scenarios/kestrel-pinned.toml), a stress test whose fabric and load never change.

Machines differ, so speed is quoted in *yardsticks*: link transmissions over the whole command's wall
time, as a ratio to `bench/yardstick.rs`, a bare forwarding loop, timed in turn on the same machine.

```sh
scripts/bench --of . --of baseline     # every case, three rounds, with the goals and the plot; some hours
scripts/bench --list
scripts/bench kestrel-both --short     # one case, on an eighth of its load
```

The tag `baseline` is commit `24977735d683df62e769afb07a8498eb73bf0d99`. If your clone lacks the tag, give the hash.

These times are for ideal switches and NICs. The script gives [`--profile ideal`](../docs/scenarios.md#profiles) to each build that has it, so that
all builds simulate the same packets. To time the default hardware instead, end the command with `-- --profile none`.

| Goal | Must | Aim | Median | |
|---|---|---|---|---|
| Kestrel, one thread: `dcqcn`, `hpcc` | 0.5 | 0.8 | 0.60, 0.59 | met |
| Kestrel, both schemes | 8 | 15 | 8.1 | only just met: the worst round read 7.9 |
| Kestrel, one scheme | 6 | 12 | 6.8, 6.5 | met |
| `clos2048-mixed`, one thread | 0.4 | 0.7 | 0.49, 0.41 | met, `hpcc` only just |
| 500,000 dependent messages, in two shapes | 3 | 8 | 0.95, 0.56 | **missed** by 3 and 5 times |
| ...and their time over one thread's | 1 | | 0.33, 0.48 | met |
| Cost of a transmission at 8,192 and 32,768 hosts, over Kestrel's | 1.5 | 1.1 | 0.89, 1.00 | aim met |
| Peak memory, Kestrel | 500 MB | 250 | 307, 249 | met |
| Peak memory, 32,768 hosts | 8 GB | 4 | 2.2 | aim met |
| Start-up: Kestrel, 32,768 hosts | 2% | 1% | 0.9%, 0.4% | aim met |
| A process for each node, over `baseline`'s speed | 2 | 5 | 2.8 | met |
| Short cables: by tier, at random | 4 | | 2.2, 1.8 | **missed** by about 2 times |
| Time on 64 threads, over the best | 1.3 | | 1.08 | met |
| Time beside 1 and 8 busy processes, over that on the cores left | 1.3 | | 1.12, 1.28 | met, the second only just |

What limits them:

- **One thread** takes [about 750 instructions](038-fewer-instructions.md) for a transmission, twice the yardstick's, and its time follows that count.
- **On 32 threads** the same work takes 1.7 times as long, as it nearly does for 32 yardsticks. Threads then wait a third of the time, [for whichever has a burst or a slow core](040-threads-again.md).
  [Three ways of balancing them](034-balancing-threads.md) were slower.
- **Short cables** leave each thread about 25 transmissions between two exchanges with its neighbours, so reading their clocks and waiting for them take most of the time.
  These cases have no switch or NIC latency. With that, which counts in the lookahead, 3 m cables need [a thirtieth of the time windows](067-latency-on-the-link.md#measurements).
- **The flow files** are as thin: the hot hosts' links allow 150 to 500 transmissions in a microsecond of the whole fabric, and any host may have news for any other within one.
  More than 8 or 16 threads gain nothing. [Reading the file, the records and the report](036-flow-files-outside-the-loop.md) take about half of the 1.3 s that the goal allows.
- **A busy neighbour** costs most in a short run, which ends before it has found the right number of threads.
- **Memory** stays flat while a run simulates, and in its report, but for [60 to 90 bytes a pause](039-a-flat-report.md). A run 16 times as long peaked at 168 MB against 157.

## Every case

Medians and ranges of three rounds, with `eebf2fc` and `baseline` in turn. A release [is now built with thin LTO](049-the-first-build.md), at under 1% more instructions. The machine was a virtual AMD EPYC of 32 cores on a shared host, and its yardstick read 15 to 19 million a second.

| Case | Seconds | Yardsticks | Most MB | `baseline`, seconds | `baseline`, yardsticks |
|---|---|---|---|---|---|
| `kestrel-1-dcqcn` | 49.9 (49.7 to 55.5) | 0.604 (0.561 to 0.658) | 242 | 90.6 (79.2 to 92.7) | 0.388 (0.372 to 0.389) |
| `kestrel-dcqcn` | 4.58 (4.51 to 4.86) | 6.75 (6.48 to 6.87) | 309 | 8.59 (6.67 to 8.9) | 4.1 (3.91 to 4.67) |
| `kestrel-1-hpcc` | 55.1 (50.2 to 55.9) | 0.585 (0.577 to 0.627) | 201 | 108 (99.2 to 125) | 0.305 (0.304 to 0.325) |
| `kestrel-hpcc` | 4.82 (4.59 to 4.92) | 6.47 (6.34 to 6.5) | 252 | 12.2 (9.53 to 12.3) | 2.7 (2.62 to 3.15) |
| `kestrel-both` | 7.59 (7.55 to 7.84) | 8.12 (7.86 to 8.28) | 458 | 16.3 (15.5 to 16.7) | 4.05 (3.91 to 4.36) |
| `threads-2` | 26.6 | 1.15 | 209 |  |  |
| `threads-4` | 14.8 (14.6 to 15.4) | 2.08 (2 to 2.12) | 214 |  |  |
| `threads-8` | 9.49 (9.06 to 9.78) | 3.32 (3.26 to 3.38) | 215 |  |  |
| `threads-16` | 6.83 (6.56 to 6.89) | 4.52 (4.44 to 4.75) | 226 |  |  |
| `per-node` | 19.4 (19.1 to 19.6) | 0.204 (0.197 to 0.206) |  | 53.3 (50.8 to 55.6) | 0.0755 (0.0731 to 0.0765) |
| `clos2048-dcqcn` | 4.28 (4.03 to 4.36) | 0.491 (0.449 to 0.501) | 134 |  |  |
| `clos2048-hpcc` | 5.16 (4.17 to 5.56) | 0.412 (0.403 to 0.485) | 140 |  |  |
| `uneven-chains` | 4.13 (3.87 to 4.54) | 0.948 (0.858 to 1.01) | 668 | 6.07 (5.69 to 9.98) | 0.645 (0.487 to 0.688) |
| `uneven-chains-1` | 12.3 (11.1 to 15.2) | 0.344 (0.292 to 0.367) | 847 |  |  |
| `uneven-graph` | 5.77 (5.49 to 7.24) | 0.555 (0.445 to 0.571) | 615 |  |  |
| `uneven-graph-1` | 12 (11.8 to 13.6) | 0.268 (0.266 to 0.275) | 742 |  |  |
| `pods-16` | 18.4 (17.9 to 18.6) | 7.08 (7.02 to 7.31) | 657 |  |  |
| `pods-64` | 84 | 6.44 | 2,248 |  |  |
| `cables-tiered` | 14 (13.9 to 16.1) | 2.18 (1.99 to 2.18) | 239 | 19.8 (19.4 to 25.3) | 1.55 (1.37 to 1.57) |
| `cables-drawn` | 16.2 (16.1 to 18) | 1.84 (1.84 to 1.9) | 242 |  |  |
| `oversubscribed` | 5.19 (4.64 to 5.24) | 5.95 (5.88 to 6.54) | 291 |  |  |
| `neighbour-1` | 5.7 (4.78 to 5.97) | 5.9 (5.56 to 6.28) | 262 |  |  |
| `neighbour-1-fitted` | 5.09 (4.8 to 5.61) | 6.26 (5.78 to 6.35) | 250 |  |  |
| `neighbour-8` | 7.14 (7.03 to 7.45) | 4.41 (4.31 to 4.47) | 246 |  |  |
| `neighbour-8-fitted` | 5.59 (5.28 to 5.9) | 5.65 (5.06 to 5.7) | 240 |  |  |

![Yardsticks against threads, and against hosts](../docs/scaling.svg)

- The plot is of `hpcc`. `baseline` was timed only on 1 and 32 threads, and its line merely joins those.
- To save time, the one-thread cases ran two or three at once, `per-node` had an eighth of the load, and `threads-2` and `pods-64` ran once.
- One after another, the two schemes take 9.4 s. Side by side they take 7.6.
- `per-node` read 17.9 s at `1207f35`, on another machine, so the later work on threads may have cost it 8%.
- Every placement gave one digest for each input. Kestrel's were `b560df2afa7e` for `dcqcn` and `e028cc2324b1` for `hpcc`, as at `735795f`, before the work on the packet loop.
  Fixes to the model have since made that of `dcqcn` `3d404aa88ded`. `baseline`'s differ: it has no watchdog, and writes no report.

## The cluster

The real machines were virtual AMD EPYCs, joined by tunnels with a round trip of about 1 ms. Workers had one core each, and differed almost
threefold: 35 to 111 s for one Kestrel run. A machine's speed also drifts by the minute. There were three servers, of 1, 2 or 4 cores for 8, 16 or more workers, with TLS and
the token [as `cluster setup` makes them](../docs/cluster.md#on-several-machines). The engine was that of `9e9d10d`. Except on 256 machines, whole runs took
[checkpoints every 30 s](019-checkpoints.md), and not every 2 minutes as now. Each row is one try, and every try is shown.

### Sweeps on 16 to 256 machines

```sh no_run
# On each worker, all at once, before it joins. N is its number. Gather the folders afterwards.
fabric-bench run kestrel-pinned --seed N --threads 1 --checkpoint-every 1h --out alone/N
# Then, from anywhere:
fabric-bench sweep kestrel-pinned --seeds 64 --metrics-only --cluster cluster.toml
fabric-bench runs list --json --limit 100000 --cluster cluster.toml > runs.json
bench/machines.py scaling runs.json alone/*/
```

A worker's *own rate* is two runs, one of each scheme, over the sum of their `wall_seconds`. That leaves out measuring and saving them. The *sweep's rate* is its
saved runs over the time from its submission to its last commit. The goal is 85% of the sum of the own rates.

| Workers | Runs | Own rates, runs an hour | The sweep took | Its rate | **Share** | Share while runs were queued |
|---|---|---|---|---|---|---|
| 16 | 128 | 1,019 | 496 s | 929 | **91%** | 98% |
| 64 | 512 | 3,982 | 504 s | 3,658 | **92%** | 97% |
| 256 | 1,536 | 16,444 | 405 s | 13,639 | **83%** | 97% |
| 256 | 1,920 | 16,444 | 450 s | 15,342 | **93%** | 102% |

- Nearly all the loss is at the end, when the queue is empty and the last runs take their minute. So short sweeps do worse: six runs for each worker missed the goal.
  The second sweep on 256 was made after that miss, as long as the servers' disks allowed.
- Its own rates are those from before the first, and the machines had since become faster. At the first one's 97% while queued, it would be 88%.
- In it a worker's disk failed, and one run was given up on. That has been [mended](018-dispatch.md#on-real-machines), but not tried again on real machines.
- In the first three sweeps, 768 runs had a twin among the workers' own. All had the same digest.
- With 256 workers, each server used about 30% of its 4 cores, and stored 13 MB for each run. **Extrapolated**, 1,000 such workers need servers of 8 cores that can each
  receive and write 230 MB/s. Nothing above 256 machines was measured.

### Faults on 16 machines

Two owners shared the workers: one with whole Kestrel runs, and one with runs of about 3 s, so that a pause would show.

```sh no_run
SHORT="--set training.ranks=32 --set training.bytes=16MiB --set reads.count=1 --set reads.within=1ms --set background.duration=1ms"
FABRIC_BENCH_CLUSTER=cluster.toml bench/machines.py witness > seen.jsonl &
FABRIC_BENCH_USER=bob fabric-bench sweep kestrel-pinned $SHORT --seeds 1200 --metrics-only --out b --cluster cluster.toml &
FABRIC_BENCH_USER=ann fabric-bench sweep kestrel-pinned --seed 13 --seeds 24 --metrics-only --out a --cluster cluster.toml &
# Cause the faults, and write each one's Unix time and name in faults.csv. Do the same sweeps without --cluster, into alone-a and alone-b.
fabric-bench runs list --json --limit 100000 --cluster cluster.toml > runs.json
bench/machines.py faults runs.json seen.jsonl faults.csv alone-*/sweep.csv
```

| Fault | Longest time without a saved result, in the next 25 s (goal: 15 s) |
|---|---|
| Each server in turn is cut off for 25 s | 1.4, 2.0, 4.6 s |
| A server and 8 workers are cut off from the rest | 4.8 s |
| What one server sends to the other two is lost | 1.8 s |
| Those five are healed | 2.0, 4.6, 4.8, 1.8, 3.6 s |
| All workers lose power, and start again a second later | 3.5 s |
| One server loses power for 25 s | 1.4 s |
| All servers lose power, and start again a second later | 2.9 s |
| A server is destroyed | 2.1 s |
| An empty machine takes its place | 0.9 s |

A loss of power dropped whatever had not been fsynced. All 2,472 runs were saved exactly once, with the digest that they have on one machine, and no result that a client had
seen as saved was lost or changed. Afterwards a second server was destroyed, and every run was fetched and found sound on both that were left.

The 24 attempts that lost their workers were queued again within 8.5 s of the fault. They then waited their turn behind other work, for up to 110 s.
An earlier try was ended after two partitions, because its sweeps were too short to outlast the faults. Its 109 results were right, and 24 of its runs are among the 2,472.

### One run on 8 machines

```sh no_run
fabric-bench run kestrel-pinned --scheme dcqcn --processes 8 --cluster cluster.toml
```

| Scheme | Destroyed | The next attempt began after | From | The command took | Digest |
|---|---|---|---|---|---|
| `dcqcn` | a follower | 5 s | 53.4 ms of 98.5 | 377 s | as on one machine |
| `hpcc` | the leader | 7 s | 9.0 ms of 85.0 | 397 s | as on one machine |

One of those machines alone takes about a minute, so [splitting is not for speed](020-splitting-a-run.md).

### Checkpoints

```sh
fabric-bench run kestrel-pinned --scheme dcqcn --threads 1
fabric-bench run kestrel-pinned --scheme dcqcn --threads 1 --checkpoint-every never
```

In eight pairs, side by side and each pinned to one core, a run took 47.4 s with checkpoints and 48.1 s without. The difference is -1.1%, give or take 4.2% (95%), so
the cost is at most about 3%. The goal is 5%. Several threads were not measured.

### A thousand workers, and 100,000 runs, on one machine

These had 24 cores, which other work kept at a load average of 80 to 220.

```sh
bench/cluster.py throughput --workers 1000 --runs 10000
bench/cluster.py listing --runs 100000
```

1,000 worker processes saved 10,000 small runs on three servers in 66.6 s: **150 a second**, against a goal of 100. Two attempts were wasted. A run cost 35 ms of CPU in
its worker, 12 ms in the servers and 25 ms in etcd.

| With 100,000 stored | The whole command, median of 5 |
|---|---|
| `runs list` | 0.25 s |
| `runs list dcqcn --state finished` | 0.16 s |
| `runs show ID` | 0.03 s |
| `sweeps list` | 0.01 s |
| A search that finds nothing, and so reads the whole index | 5.0 s |
| Starting the cluster again; with one disk wiped (one try each) | 14 s; 29 s |

## The time to a verdict before c35146c9

These are whole commands on 32 idle cores of a virtual AMD EPYC. `llama-70b` and `kestrel` are shipped, and the other scenarios are in `bench/scenarios/`.
A figure with a range is the median of three runs, and any other is one run. The figures are of commit 3986903b, except that `advise` is of 06119e47 and `--survive link` of about 2b18130b. Bold figures miss their goals.

| Command | Seconds | Share with packets | Goal, seconds |
|---|---|--:|--:|
| `run kestrel --seeds auto`, which takes 10 runs | 18.8 (18.1 to 19.0) | All | 20 |
| `run llama-70b --engine sampled` | 24.2 (21.4 to 25.3) | 6.2% | 30 |
| `run llama-70b --engine fluid` | **15.1** (12.8 to 16.7) | None | 10 |
| `run hall-16k.toml --engine sampled --seeds 1` | **Stopped at 840**, when three of its four runs had ended | 0.5% to 0.7% | 1,200 for three seeds |
| `run llama-100k.toml --engine sampled --scheme dcqcn` | Stopped at 360, when it was 42% done and held 13 GB | | 1,800 |
| `advise kestrel-real.toml` | 69 (66 to 72), on **81%** of the cores | All | 120, on 85% |
| `advise kestrel-real.toml --survive link` | **Stopped at 345**, at run 85 of 119, on a busy host | All | 300 |
| `cargo build --release`, with the crates fetched | 179, and **26.2 CPU-minutes** | | 180, and 20 |

Most of the time of `hall-16k` goes to [its congested all-to-alls](282-what-the-fluid-engine-still-costs.md) in the fluid pass. Its three seeds have ended only [on a cluster](#the-cluster).
The steps of `llama-70b` are [too small to keep 32 cores busy](270-phases-without-barriers.md).

## Packet runs before c35146c9

These are whole commands on the same kind of machine, in seconds. Each is the median and the range of three runs.
The two commits were timed on different occasions and not in turn, and such machines differ by about a tenth.

| `fabric-bench run bench/scenarios/...` | 578639dc | dc3864d1 | Faster by | Goal |
|---|---|---|--:|--:|
| `kestrel-real.toml --seeds 5` | 45.7 (42.7 to 54.2) | 19.0 (17.2 to 19.6) | 2.4 | 3 |
| `kestrel-split.toml` | 16.3 (15.7 to 17.0) | 3.2 (2.9 to 3.2) | 5.1 | 5 |
| `llama-slice.toml` | 36.5 (35.4 to 40.0) | 12.2 (11.5 to 13.0) | 3.0 | 6 |
| `moe-slice.toml` | 91.8 (89.9 to 94.2) | 18.0 (17.2 to 19.6) | 5.1 | 6 |
| `kestrel-pinned.toml --profile ideal` | 9.4 (8.8 to 11.0) | 8.5 (7.8 to 9.0) | Within the noise | 1.5 |

`kestrel-split` is level with its goal, and the other rows miss theirs. Under HPCC a transmission takes [about 940 instructions](324-small-gains-in-the-switch.md).
On the two slices, threads [wait for the busiest server or leaf](322-threads-that-steal.md) of each step.
The two commits do not simulate quite the same packets for the slices and for `kestrel-real` under `hpcc`, because of [changes to the model](../CHANGELOG.md#results-that-change).
