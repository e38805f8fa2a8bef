# One pool of cores

## The problem

[Journal 1260](1260-where-the-time-of-the-main-job-goes.md) found that the twelve sampled runs of `hall-16k` take 1,727 s on 32 cores, and that their work alone would take 850 s. A run could only gain cores. It divided its own between its pass and its windows by fixed rules, and kept them while one window ran.
Does one pool for all passes and windows close that gap, and do all twelve runs fit into 62 GB? That needs 32 cores which do nothing else for 20 minutes, so it is asked of a borrowed machine. [Journal 1344](1344-where-the-time-goes-now.md) has the last answer.

## The design

Each pass, window and packet run holds a *share* of the pool, and asks it at its barriers how many threads it may use.

- Every share gets one core, and a window begins only if there are fewer shares than cores. One thread never waits for another, so this is the cheapest way to use a core.
- Each further core goes to the share that would end last. Its work left is its own pace so far, which starts from [an expected cost](1343-costs-and-the-time-left.md). So `hpcc` had three cores while `trimmed` had one, with no rule about schemes.
- A window also counts the work that waits for it, which is its run's queued windows and a pass that it holds up.
- A window keeps one core while it builds, hands over and measures. A packet run changes its threads only after 15 times as long as that took.
- Runs that begin together take memory in order of their cost, and one that waits lends all its cores. Its work counts behind the run that can end first, since it would otherwise begin only when all have ended. No large run has timed that rule.

This replaced `Placement::Growing`, the sampler's own division and its growth by age.

A queue of tasks under one work-stealing pool was considered and not built. A phase takes microseconds and its data stay in a core's cache, which is why `forkjoin` exists.

## What it gains

Each figure is from one run on the borrowed machine, unless two are given.

| | Before | With the pool |
|---|--:|--:|
| `hall-16k`, idle cores | 32.5% | 7.3% |
| The same, spinning | 13.9% | 9.3% |
| `kestrel-real --seeds 5`, in turn | 21.7 s, 16.0 s | 18.7 s, 15.8 s |

The second column of the hall is its first 500 s, with only this change and a limit on memory that was raised by hand so that all twelve runs began. We stopped it there, because it had 41 GB and was growing.

Kestrel gains almost nothing. Its first pair had a cold machine. In the second, the cores computed or spun for 14.3 of the 15.8 s, so only less work can shorten it.

## What the hall showed

- **The solo of the reads is the longest task.** It takes 120 to 420 s on one core, where a window takes 15 to 75 s. Its traffic is sparse, so each packet pays for its own cache misses: 220 to 700 ns for each unit of work, against 110 to 150 ns in windows. The twelve are about an eighth of all the work.
- **Memory, and not cores, limited the windows.** Eight to ten could run, and solos held most of those places. Passes then stopped for up to two minutes, because their restart points had filled up. [Journal 1341](1341-the-memory-of-estimates.md) has what followed.
- **The smallest window won every race for memory.** The place that a window of `trimmed` left was too small for any other scheme's, so `trimmed` ended first. Runs now queue for it.
