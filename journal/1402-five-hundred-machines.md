# Five hundred machines

These are the answers to [the questions](1400-a-thousand-workers.md#the-questions-for-many-machines). **1,000 machines were refused, and 500 was the most that was lent.**
There were 496 workers of one core and 4 GB, and three servers and a client of 8 cores, with TLS, joined by tunnels. The trials took 317 core-hours. Each figure is one try, and every try is here.

## The sweep

It was `sweep kestrel-real --scheme dcqcn --seeds 2500 --metrics-only`. Alone, one such run took the workers 11 to 63 s, and their summed rate would do all in 100 s. That is the limit.
The rates were measured once, at the start. With faults, 99 workers were cut off after 25 s for 20 s, and a server lost its power after 65 s, for 20 s.

| Build | Faults | Time | Of the summed rate | While runs were queued | Moves |
|---|---|--:|--:|--:|--:|
| With uploads in the background | No | 147 s | 68% | 90% | 26 |
| A run that needs more than its peers moves | No | 144 s | 70% (69.5) | 89% | 58 |
| | Yes | 153 s | 65% | 82% | 52 |
| And its worker takes no other run over | No | **135 s** | **74%** | 87% | 60 |
| | Yes | **145 s** | **69%** | 83% | 67 |

The goal of 70% is met without faults, and missed by a point with them. In all five sweeps, every run was saved and committed once, with the same digest, and 496 of those were also made alone.
No lease was lost but those of the workers that were cut off. Leaving out the first and last hundred results, no gap between two was over 1.6 s.
In the first sweep a server received about 100 MB of checkpoints a second, kept about 1 GB of them at most, and used under half of its cores and 250 MB. Few runs had one when they lost their workers: in the last sweep with faults, 63 resumed, against 67 moves and 97 losses.

### Where the time goes

This is the last build, without faults (`bench/machines.py phases`).

| Phase | Half | 90% | The last |
|---|--:|--:|--:|
| A worker has its first run | 0.3 s | 0.3 s | 38 s |
| A run is saved | 69 s | 114 s | 135 s |
| A worker has ended its last attempt | 114 s | 125 s | 135 s |

| The workers' time | Until 90% had ended | In the tail of 10 s |
|---|--:|--:|
| Computing: runs, with their measuring and uploading | 84.1% | 2.6% |
| The kernel | 5.3% | 1.3% |
| Sending: the tunnels and the network's interrupts | 0.4% | 0.3% |
| Waiting for the disk | 0.0% | 0.0% |
| Waiting for the host | 1.0% | 0.4% |
| Idle | 9.3% | 95.4% |

The queue was empty after 103 s, and that accounts for nearly all the idle time. A run of the verdict below was still under way, which is why a few workers began late.

**Why the last were last.** They began in the last 25 s of the queue, and seven of the last eight moved once or twice. A run takes about 20 s, so a sweep of five runs a worker cannot do much better than 100 s and one run more, which is 83%.

### What only real machines showed

**Workers did not know their speeds.** Their trial of a small event queue gave 1.15 to 1.6, while their runs took 13 to 87 s, and the correlation was 0.43. The slowest machines looked average, so their runs stayed, and 490 workers waited for them.
We suspect memory and busy neighbours, but did not test that. One worker's runs took 61, 43 and 35 s, so a better trial might not have helped either.

The servers now compare each run's work with the median of the ended runs that differ from it only in their seeds. The first form corrected only the run, and gained 3 s: the runs then moved to other slow workers, which were idle because they had just given theirs away.
The second remembers the slowdown for the worker. A run that is simply larger than its peers moves once for nothing, and only to an idle core.

## The verdict at full coverage

It was `run hall-512 --coverage 100%`, on the build of 1235b03e's spans. One run of `dcqcn` takes 1,154 CPU seconds on the client's machine.

| Runs | Faults | Half had ended | 90% | The last | The workers computed for |
|--:|---|--:|--:|--:|--:|
| 32 | No | 190 s | 420 s | Cancelled after 470 s, with one left | 32% of the first 440 s |
| 20 | Yes, and a restart of each server | 181 s | 324 s | 665 s | 27% of the first 345 s, so about 15% in all |

**The goal of 70% is missed by far.** The last column even counts work that was done twice. The 20 digests were those of the first try, and the one that was compared was that of one machine. The client took 4 s and 0.75 GB after the last run.

In the first try the workers were 97% busy from 15 to 105 s, so no leader's core or link limits it, and neither do the servers. The rest is a tail.

- **Spans are too uneven for one core.** They take 11 s on average, but a run's longest took 53 to 230 s. The last run's were longer still. It lost its leader to our partitions twice, the second time during a later sweep.
- **One run of 32 diverged,** and began again as a packet run on one core. It does so on one machine too.
- **Leaders moved for speed,** which threw away all their helpers' spans. They now stay while their helpers have more cores than they do.
- **An heir that had waited for 10 s seemed stalled,** so a second heir took the run from it at once. Its pace also took the place of the run's. A waiting heir now reports none.

A verdict on such machines needs spans that are cut by their work, or that have checkpoints. Neither is built.

## One machine of 8 cores

The client's machine was otherwise nearly idle for these.

| Trial | Goal | Measured |
|---|---|---|
| `uneven --seconds 30`: five runs, speeds 1, 0.6 and 0.33 | 1.25 times the best | 1.05, or 1.10 at the speeds that the workers got |
| Seven runs, speeds 1, 1, 0.6, 0.6 and 0.33 | 1.25 | **1.27, or 1.31**. It took 55 s, and a long run stayed on a worker of speed 0.6 |
| That with `--with-faults`: a worker of speed 0.6 and a server are killed half-way | 1.3 times as long | 0.99, with the same digests. That flatters it, since the try without faults was the one above, and here no worker came late |
| `accept --runs 500000`, three servers | 20 s, 1 GB | 18.9 s, 0.59 GB |

For the last, the crate `cluster` is now compiled for speed. At the size setting it had used unoptimised copies of generic code from other crates. Keys are also hashed on all cores, and compared by their first word.
We did not time these one by one. The client's CPU time in a profile fell from 18 to 11 s. On four busy cores it still took 38 s, and **the servers were silent for over 5 s while they indexed**.

## A thousand workers on one machine

`bench/cluster.py crowd` holds each run back with signals. The shared machine was too busy for it, and none of three tries ran to its end.
In the first, of the earlier build, 742 long runs cost the servers 0.34 cores and etcd 0.25. In the second, at a load of 400, the ledger was founded anew and every worker had to join again.
In the third, with the servers on cores of their own, 950 runs began within 2 s, and no lease was lost in the first 45 s. It also showed that a run whose heir had taken over was started again where it was, which is fixed.

The script signalled process ids that it had read earlier. Those were used again so fast that it stopped other programs. It now opens each process, and checks that it is its own.
