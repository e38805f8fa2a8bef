# The hall at full coverage, again

**The goal of 25 minutes is missed.** We tried `run hall-16k.toml --coverage 100% --seeds 1` once more on 41 workers of 8 cores, at 6b9f86f5, and stopped after 33 minutes. `hpcc` ended after about 29.5.
The other runs had all but one or two spans after 23 minutes, and those four never caught up. The one that we repeated had [a bug](bugs/span-waits-for-a-collective-that-is-over.md). That is fixed, but the hall has not been run since. So **full coverage has still not been compared with the exact run of this hall.**

## What had changed since [the first try](1581-the-hall-at-full-coverage.md)

None of these was timed alone, and the fluid model had become faster too.

| Change | Why |
|---|---|
| [Hosts that have caught up are left out](2070-what-spans-wait-for.md) | |
| A span uses the cores that its worker has no work for. They still count as free, so the queue's rules did not change | 240 cores had idled beside the late spans |
| A span that lacks cores gets those that any helper of its worker frees | The servers send a run's cores to any worker |
| Spans that deserve more threads go first, and wait up to 10 s for a helper with half of them | The first helper to ask may have one core |
| A helper says how much of its span is done. One that is nearly done gets no backup, and a backup ends if the first copy is heard again and is ahead | A backup repeats the same work |
| The states of waiting spans go to the leader's disk, up to half of what is free | Those of `hpcc` have 230 MB each, so its pass had waited for memory |
| A leader with many helpers keeps its cores for the pass | Its own spans had slowed the pass down |
| The share done counts the spans under way | |

## The second try

| | `dcqcn` | `hpcc` | `sprayed` | `trimmed` |
|---|--:|--:|--:|--:|
| Share done after 900 s; in the first try | 70%; 63% | 55%; 20% | 62%; 46% | 86%; 88% |
| The same after 1,200 s | 99%; 91% | 83%; 36% | 95%; 68% | 99%; 99% |
| Spans that ended, and the last of them | 213, 1,344 s | 240, 1,734 s | 236, 1,378 s | 203, under 1,300 s |
| Their core-seconds | 67,900 | 128,500 | 100,300 | 68,100 |
| That for each transmission | 289 ns | 260 ns | 248 ns | 265 ns |
| Transmissions in catching up | 20% | 28% | 11% | 7% |
| Spans that left hosts out | 37 | 47 | 17 | 5 |

The first try counted only spans that had ended. The 365,000 core-seconds are 1,110 s of all cores, so the goal allows 35% more than the work.
The workers computed for 78 to 88% of minutes 1 to 17, for 50% of minute 20, and for 24% of minute 24. `hpcc` had no backup at all.

Those spans waited most often for the checkpoint, then for the experts' rings, and then for background messages. Spans on 8 threads mostly took 200 to 340 ns for a transmission, and those on one took 230 to 630 ns, though with other traffic.

**The time left** was 26 minutes after a tenth, and 12 after a half. Had all ended with `hpcc`, the truth would have been 26.5 and 17.5. It was far too short from about 85% on, and said seconds for the last five minutes: a span cannot know how long it will catch up.

## What changed after it

These have only been tested on one machine.

- The bug above is fixed, and a leader logs the span in which the engines diverge.
- **Keeping the leaders' cores was mostly wrong.** The passes were soon 60 to 100 spans ahead, and a tenth of all cores idled for over ten minutes. A leader whose pass is that far ahead now does one span at a time, on all its cores.
- Spans that caught up kept one thread for up to 20 minutes while the cluster was busy. One that is overdue now deserves twice as many cores, again and again.

## What stands in the way

- **The last spans of `hpcc` shared a few workers,** up to five on one, while three quarters of all cores idled. A run's share of the cluster does not grow while another run has one span left, so each got one or two threads, and no span can move.
  Without the bug the others end sooner, which may mend that.
- The pass of `hpcc` ended only after 1,210 s, because its states filled its leader's memory and disk. It sent 55 GB.
- Under `hpcc`, the experts' rings lag by up to 97 ms in a span of 20. That is an error of the fluid model or of the hand-over, which we did not look into.
