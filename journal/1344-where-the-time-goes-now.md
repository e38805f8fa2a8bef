# Where the time of the main job goes, with one pool of cores

## The question

Do the twelve sampled runs of `hall-16k` and their verdict now take under 20 minutes on 32 cores, and where does the time go? The method and the machine are those of [journal 1260](1260-where-the-time-of-the-main-job-goes.md).

## A run that did not end

With the pool, sleeping QPs and the faster pass, all twelve runs began at once in 62 GB. After 715 s five had ended and the passes of the others were at least 81% done, in at most 55 GB when we looked. The run then hung in [an extent hook](1341-the-memory-of-estimates.md#huge-pages) that was dropped for it.

## At 81232b3d

**The verdict took 671 s,** in 51.4 GB, against a goal of 1,200 s and 1,727 s before. That is one run. The build also has other changes to the packet engine and to the estimates, whose gains were not separated from the pool's.
No window reported a broken promise. Of its 28 marks, 22 are decided, as before. Four of the others are the dense job's iteration, whose 5.42 s are 1.5% from the limit, and two are the worst transfer's time paused.

| The limit | Seconds | How it was counted |
|---|--:|---|
| The same work, with no core waiting | 593 | The cores computed for 18,961 s. They did for 27,208 s before |
| The windows alone, at the packet engine's floor | 14 | 16.9 billion transmissions at 27 ns |

| Phase | Half of the runs, s | 90% | The last |
|---|--:|--:|--:|
| The run has its memory and begins | | | Under 10 |
| Its fluid pass has ended | 636 | 652 | 653 |
| Its windows have ended and are combined | 644 | 653 | 654 |
| The verdict and the report are written | | | 671 |

| The cores' time | Until 90% have ended | In the tail of 18 s |
|---|--:|--:|
| Computing: the fluid model | 35.9% | 0.0% |
| Computing: workloads and messages | 10.6% | 0.8% |
| Computing: switches, NICs and schemes | 25.8% | 2.5% |
| Computing: the recorder, copying, the kernel and the rest | 17.4% | 33.9% |
| Spinning for the other threads of a step | 4.9% | 0.1% |
| Idle | 5.3% | 62.5% |
| Waiting for the host or the disk | 0.0% | 0.1% |

**Why the last were last.** They were the runs of `hpcc`, which have the most work, and they ended 5 to 9 s after those of `dcqcn` and `sprayed`. The runs of `trimmed` ended 80 to 110 s sooner than the others. The tail is the verdict.

`run kestrel-real.toml --seeds 5` then took 13.9, 13.7 and 13.3 s. Commit 82750f48 had taken 21.7 and 16.0 s on another machine of that kind.

### The time left

| Seconds gone | 60 | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 | 600 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The time left that was shown, over the truth | 1.2 | 1.5 | 1.8 | 1.8 | 1.6 | 1.4 | 1.2 | 1.3 | 0.9 | 1.1 |

**That misses the factor of 1.5** from a quarter to nearly half of the run. The share done counts only the pass. The likely cause is that solos and most windows now run in the first half, and take cores from the passes then. Counting their work in the share done was not tried.

### What stands in the way

- The cores compute for 88% of the time, so only less work can gain much. The fluid model with its workloads is nearly half of it, and [its profile is flat](1342-the-cache-misses-of-the-pass.md).
- **The hall with 2.7 times the traffic was not run.** At this pace it takes 1,810 s if all work grows with the traffic, against a goal of 1,800. Its windows grow more slowly, but by the estimates only eleven of its twelve runs begin at once.
- Huge pages still wear away: they had 93% of the memory after 54 s, and 63% after 425 s. jemalloc gives some memory back long before its 15 minutes are over.
- Judging the twelve runs took 17 s, with most cores idle.
