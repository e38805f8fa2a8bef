# The hall at full coverage

This answers [the third question](1580-the-hall-to-its-end.md#the-questions). **The goal of 30 minutes at 70% is missed.**
One run of four ended, after 22 minutes. We stopped the others after 38, so there is no verdict, and its time is unknown. In the first 30 minutes the workers computed for 56% of their time, and that counts work that was done twice.

## The method

It was one try of `run hall-16k.toml --coverage 100% --seeds 1`, with commit 171ee208 and without faults. That is a third of the goal's runs, and it had a third of its cores: 41 workers of 8 cores and 32 GB.
There were three servers of 4 cores and a client of 8, with TLS. All were virtual AMD EPYCs, joined by tunnels, and they were held for 234 core-hours.

Before the command, every core of every worker did the first 10 ms of `kestrel-pinned` at once. That took a worker 3.4 to 6.6 s, and 4.5 s in the median.
Workers ran under `nice`, and wrote down `/proc/stat` every 3 s. `bench/machines.py phases` needs runs that have ended, so we added up the same ticks for fixed periods.

## How far the runs came

| Share done after | 300 s | 600 s | 900 s | 1,200 s | 1,500 s | 1,800 s | 2,280 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `trimmed` | 4% | 36% | 88% | 99% | Saved after 1,333 s | | |
| `dcqcn` | 4% | 35% | 63% | 91% | 96% | 96% | 96% |
| `sprayed` | 1% | 25% | 46% | 68% | 92% | 98% | 98% |
| `hpcc` | 0% | 8% | 20% | 36% | 42% | 54% | 68% |

We stopped after 2,308 s. By then `dcqcn` had stood still for 16 minutes and `sprayed` for 9, and `hpcc` needed half an hour more at its pace. The first two said all that time that about a minute or less was left.

Nothing failed, moved or diverged, and no worker logged a warning. The fullest worker used 31 GB, and no machine's disk grew by over 3.1 GB. The servers were under a fifth busy whenever we looked, in 0.7 GB.

## Where the workers' time went

| The workers' time | To 60 s | To 900 s | To 1,320 s | To 1,800 s | To 2,308 s | The first 1,800 s |
|---|--:|--:|--:|--:|--:|--:|
| Computing, with backups and spinning | 30.0% | 81.7% | 46.8% | 25.0% | 24.0% | 56.7% |
| The kernel | 3.2% | 4.8% | 3.3% | 1.8% | 1.7% | 3.6% |
| The tunnels and the network's interrupts | 0.2% | 0.3% | 0.4% | 0.3% | 0.2% | 0.3% |
| Waiting for the host | 1.3% | 2.1% | 1.2% | 0.7% | 1.4% | 1.5% |
| Idle | 65.3% | 11.1% | 48.3% | 72.3% | 72.7% | 37.9% |

Each of the first five columns begins where the one before it ends. With each worker weighted by its speed, the 56.7% are 56.3%. The workers computed for 375,000 core-seconds in all.

## The run that ended

| `trimmed`, with the digest `386e1f6934bb` | Measured | [Predicted](1363-the-hall-on-a-thousand-cores.md) for any scheme |
|---|--:|--:|
| Spans; how often they were handed out | 204; 240 | 270 |
| Their transmissions, over those that count | 1.14 | 1.36 |
| Their core-seconds, without the copies that lost | 66,177 | |
| That for each transmission | 253 ns | 230 ns |
| The longest span | 1,100 s | |
| The end of the fluid pass, with its waits | About 690 s | 430 to 1,700 s |
| The last span's end, after that | 625 s | |
| The states that its leader sent | 14 GB | Up to 20 GB |

Its first four spans have 11 to 12 billion transmissions each, and the median span has 1 billion. No span could be joined until the first had ended, after about 14 minutes.

**All its seven marks are decided, and pass.** No packet run of this scheme checks them.

| Figure | Estimate | Interval |
|---|--:|---|
| Iteration of `dense` | 5.40 s | 5.36 to 5.45 s |
| Iteration of `experts` | 1.42 s | 1.38 to 1.46 s |
| Bus bandwidth of `finetune` | 522 GB/s | 425 to 641 GB/s |
| Read p99 of `loader` | 744 µs | 541 µs to 1.02 ms |

It had no overflow, no undelivered message and no pause. Since `dcqcn` did not end, **full coverage has still not been compared with the exact run of this hall.**

## Why the last were last

**A few spans went on far past their ends.** The same three spans held up `dcqcn`, and two held up `sprayed`. We read their times from the unfinished tables of transfers, 2,286 s after the start, so they had come at least this far.

| Run | The span's first rows | Its furthest copy's last rows | Its first copy had run for | Copies |
|---|--:|--:|--:|--:|
| `dcqcn` | 1,064 ms | 1,230 ms | 32 min | 3 |
| | 1,105 ms | 1,283 ms | 32 min | 4 |
| | 1,145 ms | 1,317 ms | 33 min | 3 |
| `sprayed` | 560 ms | 775 ms | 37 min | 3 |
| | 721 ms | 855 ms | 37 min | 4 |

The first two spans of `dcqcn` last 41 ms at most, so each had been [catching up](1360-spans-that-supply-the-tables.md#what-it-costs) for at least 125 ms, with the whole hall's packets. We did not find out which transfer they were waiting for.
The experts' all-to-alls are under way then, and the fluid model of that commit had [their iteration wrong](1580-the-hall-to-its-end.md#the-sampled-run-beside-it). cf163d05 has changed that since, and we do not know whether it helps here.
We do not know the lengths of the spans of `sprayed`. That run was joined only up to 442 ms, so its first may be a long one.

A span without drops may catch up for 1,000 ms. Before 90105248 that was 100 ms, so `dcqcn` would have diverged, and begun again as 70,000 core-seconds of packets on one worker.

**Those spans had one or two threads each, while about 240 cores were idle.** By the code, a span's threads follow from its transmissions in the fluid model, which know nothing of catching up, and their limit is fixed when it is handed out.
Most backups were handed out while the cluster was still busy, and the helpers' got one thread too. A backup repeats the same long work from its start, and once a span has three copies, no helper gets another.

**`hpcc` did not fill the idle workers.** After 1,912 s it had only 35 copies of spans under way. Its leader had begun spans of its own after 398, 400 and 1,546 s, which it does only while the pass waits or has ended.
By the code, such a pass waits for room for its states, and then shares the leader's cores with those spans. In a profile of 6 s of that leader, none of the 40 busiest functions was the fluid model's. We did not measure its states.

## What is extrapolated

Twelve runs on 984 cores were not tried. Each run would have the same share of the cores, and the spans of seed 1 would be the same. So they would miss the goal too, unless the other runs happened to give those spans more threads.
Three times the work that was measured is 1.13 million core-seconds, with its backups but without the last third of `hpcc`. The goal allows 1.26 million, so even a cluster without a tail would have little to spare.

[Journal 1363](1363-the-hall-on-a-thousand-cores.md) had the cost of a transmission and the size of the states about right for `trimmed`. It was wrong to take catching up for a quarter of every span, and to expect that workers of several cores would cure the tail.

## What to try next

None of these was built.

1. Give a span that is overdue its worker's idle cores, in place of a backup. Most of the late spans were on workers that had five to seven of them.
2. Bound the cost of catching up, by leaving out the hosts that have caught up.
3. Keep the leader's cores for its pass while any helper is idle, and keep waiting states on its disk.
4. Count catching up in the share done and in the time left.
