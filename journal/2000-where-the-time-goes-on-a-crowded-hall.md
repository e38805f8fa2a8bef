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

## After, at 68188cf7

**The goal of half is missed. `hall-crowded` took 1,831 s and 51.9 GB, and `hall-16k` 741 s and 45.4 GB.** So one was 19% quicker, and the other 8% slower.

We had given the first machine back, and the second was slower, so these tries do not measure the gain. That was a mistake: both builds should have run in turn on one machine.
The earlier build took 69 and 80 s there for the fluid passes of `hall-crowded-short`, against 60 and 68 s on the first. The switches of the windows, whose code is unchanged, took 5% longer on `hall-crowded` and 34% longer on `hall-16k`.
Scaled by those, the halls take 0.77 and 0.81 of their earlier times. That assumes that the new build does not itself slow the windows down, which was not measured.

| Seconds | `hall-crowded`: half | 90% | The last | `hall-16k`: half | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| The run has ended | 1,668 | 1,810 | 1,820 | 705 | 733 | 736 |
| The report is written | | | 1,831 | | | 741 |

| The cores' time | `hall-crowded`, until 90% | After that | `hall-16k`, until 90% | After that |
|---|--:|--:|--:|--:|
| The fluid model | 41.7% | 3.6% | 31.7% | 0.0% |
| Workloads and messages | 6.4% | 0.5% | 9.0% | 0.5% |
| NICs and schemes, in windows and in the pass | 11.9% | 0.5% | 12.8% | 0.0% |
| Switches and inboxes, in windows | 17.3% | 0.0% | 21.3% | 0.3% |
| The recorder, copying, the kernel and the rest | 13.9% | 15.9% | 16.4% | 14.7% |
| Spinning for other threads | 4.0% | 13.4% | 3.8% | 0.1% |
| Idle | 4.7% | 65.6% | 4.0% | 83.7% |
| Waiting for the host or the disk | 0.2% | 0.5% | 1.0% | 0.8% |

The report follows the last run by 11 s and 5 s, in place of 48 and 17. After a tenth, the time left was 0.73 and 0.8 of the truth. The runs of `hpcc` are still the last.

Every mark and the order of the schemes were as before. That commit had [a change to the sharing of NICs](bugs/estimates-share-a-nic-by-bytes-so-small-messages-never-queue.md), which moved the figures of `dcqcn` and `sprayed` and has been undone.

### The two builds in turn

f14154e7 and 68188cf7 ran in turn on one idle machine of 32 cores, three times. The first try of the earlier build waited for its host.

| Command | Before, s | After, s | Ratio of medians | GB before | After |
|---|---|---|--:|--:|--:|
| `run hall-crowded-short.toml --engine fluid --seeds 3` | 91.9, 64.5, 68.0 | 57.1, 47.3, 52.0 | 0.76 | 23.0 | 20.4 |
| `run llama-70b --engine sampled` | 180, 133, 144 | 153, 147, 153 | 1.06 | 3.2 | 2.1 |

Packet runs were timed in the same way on 32 Xeon cores, with 69d66233 as the later build.

| `dcqcn`, one seed | Before, s | After | After, with eight arenas |
|---|---|---|---|
| `llama-slice` | 9.54, 9.11, 9.30 | 8.76, 9.40, 9.92 | 9.02, 9.48, 9.12 |
| `kestrel-real` | 2.34, 2.13, 2.13 | 2.38, 2.29, 2.27 | 2.15, 2.11, 2.16 |

So [one arena](2051-one-arena.md) costs a short packet run about 6%, and may be why `llama-70b` gained nothing. We kept it for its memory.
The single changes were timed only on a busy machine, and many of them once. Journals 2011 to 2052 have those figures.

### The same answers

An outside check ran 1,168 drawn scenarios on both builds, on several threads and with kills. No packet digest changed, and no result depended on threads or on a resume. The digests of estimates that it saw change led to the undoing above.
We then ran 259 more of its halls at 69d66233. No fluid digest differed from that of f14154e7. Twelve of 82 sampled ones did, only by [the estimates that allow for backlogs](2031-backlogs-of-reads.md), and their tables were equal.

## What stands in the way

- **The pass is bound by instructions, and not by cache lines,** which is what we had guessed. [A visit](2010-the-roofline-of-visits.md) takes about 3,000 of them with no hot spot, and at most 4% of visits change nothing. So a flat layout gained a tenth, and fewer visits need a new approximation.
- Only 7% of [the workloads' events](2040-what-a-message-costs-in-the-fluid-pass.md) are inside servers. Three quarters are steps of rings, whose channels cannot be joined without an error of 36%.
- Windows now take about 27% of `hall-crowded` and a third of `hall-16k`, and neither their number nor the packet core was to change. With them and the rest as they are, half of the earlier time leaves the pass about a fifth of its earlier cost.
- Up to twenty windows of about 1 GB run at once, beside twelve passes of about 2 GB. A lower peak needs fewer windows at a time, which costs time.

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
[Journal 2090](2090-a-pass-that-waits-for-windows.md) has the cause of those waits, and two changes that have not been timed.
