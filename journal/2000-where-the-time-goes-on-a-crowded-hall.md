# Where the time goes on a crowded hall

## The questions

These need machines that run nothing else, so they are answered on borrowed ones.

1. How long do the verdicts on `hall-crowded` and `hall-16k` take on 32 cores before any work on speed, and where does that time go? One machine of 32 cores answers that.
2. How long do they take afterwards, and are the answers the same?
3. How long does `hall-crowded` take on twelve workers of 8 cores, with a second user and five faults?
4. Does `hall-16k` end at full coverage on 328 cores, and does it agree with the exact run?

## The hall

`hall-crowded` has a 3:1 core, 35 scattered tenants, two checkpoints, of which one blocks, and six links that fail. A run has 400 billion transmissions of data, against 180 billion for `hall-16k`.
The job is `run HALL --engine sampled --seeds 3`, under `bench/time_table.py`. Each figure is from one try on a virtual AMD EPYC of 32 cores (family 25, model 17) and 62 GB.

## Before, at f14154e7

**`hall-crowded` took 2,251 s and 55.9 GB, and `hall-16k` 685 s and 52.2 GB.** The cores were busy for 92% and 94% of that time, so only less work helps.

| Seconds | `hall-crowded`: half | 90% | The last | `hall-16k`: half | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| The run has ended | 2,033 | 2,198 | 2,203 | 651 | 668 | 668 |
| The report is written | | | 2,251 | | | 685 |

| The cores' time | `hall-crowded`, until 90% | After that | `hall-16k`, until 90% | After that |
|---|--:|--:|--:|--:|
| The fluid model | 47.0% | 0.0% | 35.7% | 0.0% |
| Workloads and messages | 6.8% | 0.3% | 10.4% | 0.6% |
| NICs and schemes, in windows and in the pass | 7.9% | 0.0% | 9.9% | 0.0% |
| Switches and inboxes, in windows | 13.5% | 2.7% | 17.4% | 1.2% |
| The recorder, copying, the kernel and the rest | 15.0% | 24.7% | 17.7% | 37.4% |
| Spinning for other threads | 3.9% | 0.1% | 4.4% | 0.1% |
| Idle | 5.9% | 71.7% | 4.6% | 60.3% |
| Waiting for the host or the disk | 0.2% | 0.6% | 0.2% | 0.5% |

The last were the runs of `hpcc`, which have the most work. On `hall-crowded` those of `trimmed` ended after 1,100 to 1,200 s, and all others within the last 200 s.
Windows of packets take about a fifth of the time on `hall-crowded` and a quarter on `hall-16k`. So even a pass that cost nothing would leave over a third of the time.

## On twelve workers

This was one try of `hall-crowded` at 6b9f86f5, which had about half of the gains, on 12 workers of 8 cores and three servers. The workers' speeds differed by a factor of 1.5. A second user gave a small run every 20 s.
Between the third and the tenth minute, a server lost power, a worker was paused, another was cut off with a server, and a third got SIGTERM. The fifth fault, a killed worker, failed through our own script, which instead left two workers on one machine.

**It took 1,590 s. The workers computed for 67,000 core-seconds, which is 700 s of all cores, so the ratio is 2.3 against a goal of 1.5.** That work includes what was done twice. All twelve digests were those of f14154e7 on one machine.

| Phase | Half, s | 90% | The last |
|---|--:|--:|--:|
| The run is saved | 605 | 1,471 | 1,574 |
| The report is written | | | 1,590 |

| The workers' time | Until half had ended | Until 90% | After that |
|---|--:|--:|--:|
| Computing, with spinning | 76.9% | 20.3% | 4.2% |
| The kernel, and sending | 6.5% | 2.0% | 0.8% |
| Waiting for the host or the disk | 0.4% | 0.1% | 0.1% |
| Idle | 16.2% | 77.6% | 95.0% |

The twelve runs had 20 attempts, where 265ee6e6 had 110. The second user's 80 runs all finished, in 0.6 s typically and 3.2 s at worst.

The last were the three runs of `hpcc`, of which two had lost their workers. After 820 s nothing else was left, and even their leaders were only 15% to 60% busy: their passes stood still for minutes while helpers ran their windows.
Alone on one such machine, a run of `hpcc` took 854 s. A pass cannot use more than one machine, so that is the limit here, and it is 1.2 times the work over all the cores.
