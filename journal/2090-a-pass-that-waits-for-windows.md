# A pass that waits for windows on idle helpers

## The problem

`run hall-crowded.toml --engine sampled --seeds 3` took 1,590 s on 12 workers of 8 cores at commit 6b9f86f5, which is about 2.3 times its work over all the cores. The goal is 1.5.
After 820 s only the three runs of `hpcc` were left, and the workers were 78% idle. One such run alone on one such machine takes 854 s.

| Leader of a run of `hpcc` | Seconds under 5% busy, from 820 s to its end | Its last attempt's windows | The longest | Sent for each copy |
|---|--:|--:|--:|--:|
| First | 311 | 17 | 250 s | 183 MB |
| Second | 265 | 13 | 232 s | 235 MB |
| Third | 295 | 23 | 306 s | 191 MB |

## The cause

We found it by reading the code and those logs, which do not say why a pass waits. The pass has only one place where it can, `Notes::release_points`.

1. A run that cannot look back holds a restart point for each window until that has ended. It waits while two more points would take them all over **1 GiB**. At 200 to 250 MB each, that is with three or four windows under way.
   The leaders had at least 18 GB of memory free all the time. Spans had been given more room than that, but windows had not.
2. A window that is handed out while the pass goes on gets **one thread, and kept it to its end**. Only spans could grow, on the belief that any other window ends before further cores could help. These took up to five minutes.

So each run had three or four threads on the cluster while its pass stood still. On one machine the same wait costs little, since the windows get the cores of the pass.

## The change

- Any window now uses the cores that its worker has no other work for, as spans do, and gives them back when work comes. The rule for spans alone is gone. Its heartbeats say how many threads it has, so that the usual pace, by which backups are begun, stays right.
- If an executor does the windows, their points may take an eighth of the free memory, up to 3 GiB. That is twelve to fifteen of these. A run that has lacked memory keeps the old limit.

No result depends on threads or on which points exist, so digests stay.

**The cost** is in checkpoints, which hold every such point. One that is taken while many windows are under way can be three times as large as before. That is the reason for the upper limit, and for not keeping points on disk as spans do.

## What was measured

**The gain has not been measured.** The crowded hall has yet to be run again. On a local cluster of two workers with four threads each, we could only check that results stay. The machine's load was 80 to 230 on 32 cores, so the times say nothing.

| Under `hpcc`, on 1,024 GPUs | Before | After | Digest |
|---|---|---|---|
| A small crowded hall, two tries | 56 s, 62 s | 50 s, 49 s | The same |
| Eight rings at 3% coverage, one try | 74 s | 70 s | The same |

Neither shows the wait: their states take a few megabytes, and the longest window that was logged took 3 s.
Two unit tests show the mechanisms. In `gang/windows/leader.rs` a window that begins on one thread comes to use an idle core. In `restart_points.rs` the room follows the free memory, also after a restore.

## What is left

- A window uses only the idle cores of its own worker. On a full cluster it still has one thread, and a waiting pass still leaves its own cores idle unless a window has no helper.
- Even without waits, the verdict takes at least a pass of `hpcc` on 8 cores. In the try, the pass of seed 3 was at 1.73 of 5.6 simulated seconds after 780 s. We have not looked at how its worker was shared until then.
