# Where the time of the main job goes

## The question

The main job at full size is `run hall-16k.toml --engine sampled --seeds 3`, which is twelve runs and their verdict. Its goal is 20 minutes on one machine of 32 cores, and it has never ended on one without an interruption.
How long does it take, how far is that from the hardware's limit, and are the cores busy, waiting or left idle by a tail? The answer needs 32 cores that do nothing else for most of an hour, so it is asked of a borrowed machine.

## Method

`bench/time_table.py` runs the command, reads the kernel's counters of busy and idle time each second, and divides the busy time by `perf`'s samples of functions. The machine was a virtual AMD EPYC with 32 cores and 62 GB, which is the most memory that was lent.
Each figure is from one run. One machine sends nothing, so the tables count runs and cores where a cluster's would count machines.

## At b31ad3ba

**The verdict took 3,783 s,** in 33.4 GB. It left 9 of the 15 marks on times and pauses of its best three schemes unsure.

| The limit | Seconds | How it was counted |
|---|--:|---|
| The same work, with no core waiting | 1,752 | The cores computed for 56,062 s |
| The windows alone, at the packet engine's floor | 14 | 16.7 billion transmissions at 27 ns |

The fluid passes are most of the work, and their visits of QPs were not counted over the whole hall, so they have no floor here. [Journal 1200](1200-joined-units.md) counts them for the all-to-alls, where an eighth would do.

| Phase | Half of the runs, s | 90% | The last |
|---|--:|--:|--:|
| The run has its memory and begins | 4 | 1,615 | 1,643 |
| Its fluid pass has ended | 1,833 | 3,373 | 3,755 |
| Its windows have ended and are combined | 1,847 | 3,374 | 3,756 |
| The verdict and the report are written | | | 3,783 |

| The cores' time | Until 90% have ended | In the tail of 409 s |
|---|--:|--:|
| Computing: the fluid model | 23.6% | 8.9% |
| Computing: workloads and messages | 5.5% | 1.9% |
| Computing: switches, NICs and schemes, which include the fluid model's calls of schemes | 10.2% | 3.9% |
| Computing: the recorder, copying, the kernel and the rest | 9.8% | 8.7% |
| Spinning for the other threads of a step | 19.7% | 35.4% |
| Idle | 29.3% | 39.6% |
| Waiting for the host | 1.9% | 1.4% |
| Waiting for the disk | 0.1% | 0.2% |

That build's spinning was inlined, so it was counted as the samples at the start of a thread, in the pool's own function and in the kernel's scheduler.

**Why the last were last.** They were two runs of `hpcc`. They waited 26 and 27 minutes for memory, since each run reserves over 7 GB and the eight that began used 4.1 GB each at their peak. Their passes also have the most work.
They then had up to 23 and 32 threads, and the cores were computing for about a quarter of the last 1,000 s.

So the cores computed for under half of the time, and there were three things to do: give the pass less work, above all under HPCC; stop cores from idling; and let all runs begin at once.

### What only the full size showed

- [Runs that waited for memory kept their cores](bugs/runs-that-wait-for-memory-keep-their-cores.md). We first blamed the idle cores on the pass's threads, which was wrong.
- [All three runs of `hpcc` reported a broken promise](bugs/windows-report-messages-out-of-turn.md) that had been kept.
- The time left was given as 21 minutes when about an hour was left, and as 8 when 18 were.

### Kestrel, on the same machine

`run kestrel-real.toml --seeds 5` took 24 s. Its 2.5 billion transmissions would take 2.1 s at the floor. Half of its runs had ended after 15 s, and 90% and the last after 22 s, which were those of HPCC with twice the transmissions on as many cores.
Until then the cores spent 34% in switches and inboxes, 26% in NICs and schemes, about 10% spinning, 10% idle and 6% waiting for the host.

## At 3f66836a

This build has [joined units](1200-joined-units.md), most of the new switch and NIC, the two fixes above, and the first measured intervals. It lacks the later rule that a bundle ends at its first CNP, which costs time under DCQCN.

**The verdict took 1,727 s,** in 39.7 GB, against a goal of 1,200. No window reported a broken promise. Of its 28 marks, 22 are decided. Four of the others are the dense job's iteration, whose figure is within 2% of its limit, and two are the worst transfer's time paused.

| The limit | Seconds | How it was counted |
|---|--:|---|
| The same work, with no core waiting | 850 | The cores computed for 27,208 s |
| The windows alone, at the packet engine's floor | 15 | 17.8 billion transmissions at 27 ns |

| Phase | Half of the runs, s | 90% | The last |
|---|--:|--:|--:|
| The run has its memory and begins | 3 | 694 | 830 |
| Its fluid pass has ended | 674 | 1,583 | 1,696 |
| Its windows have ended and are combined | 881 | 1,585 | 1,698 |
| The verdict and the report are written | | | 1,727 |

| The cores' time | Until 90% have ended | In the tail of 142 s |
|---|--:|--:|
| Computing: the fluid model | 16.4% | 6.7% |
| Computing: workloads and messages | 5.3% | 0.8% |
| Computing: switches, NICs and schemes | 15.0% | 2.6% |
| Computing: the recorder, copying, the kernel and the rest | 14.9% | 14.4% |
| Spinning for the other threads of a step | 13.9% | 20.5% |
| Idle | 32.5% | 52.3% |
| Waiting for the host | 2.0% | 2.6% |
| Waiting for the disk | 0.1% | 0.1% |

**Why the last were last.** The first eight runs had all ended after 914 s. The three of `hpcc` and one of `sprayed` waited 10 to 14 minutes for memory, and began on one core each. Eight runs now peak at 5 GB each, so twelve would not have fitted safely.

### What stands in the way

The work now fits the goal, and the sharing of cores and memory does not.

- **A run keeps cores that it cannot use.** From 400 to 900 s, half of the cores were idle. The passes of `trimmed` ended after 427 to 493 s, and their last windows took up to 454 s more. One pass of `sprayed` reported nothing for four minutes, probably while it waited for a window.
  Such runs also borrowed the cores of those that had ended, ahead of the runs that had just begun. They no longer do, but that change has not been timed. One pool of cores for the windows of all runs has not been built.
- **The longest runs went last.** Which runs get memory first is a race, and those of `hpcc` lost it. They should go first.
- **A pass cannot use many cores.** From 1,400 s on, the last two passes had all 32, which spun or idled for 65% of the time.
- **HPCC's pass** still has the most work. [Journal 1203](1203-the-speed-of-the-pass.md) has what is left in it.

A machine on which all twelve runs begin at once was not tried.
