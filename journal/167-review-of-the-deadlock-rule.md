# A review of the rule about deadlocks

Someone who had not written [the rule](146-a-copy-decides-what-is-a-deadlock.md) checked its tests, and tried it as a new user would.

## Two wrong answers

**A late repair hid a deadlock.** A Clos locks after one link fails. With `for = "200s"` on that fault, the run reported two slow cycles and no deadlock, and the scheme was ranked.
The copy was locked, but it waited for the repair, as a run does, and used up its million barriers in 10 s.
No repair and no new route frees a locked queue, so a copy in which packets stand still now waits for neither. It does wait for the watchdog's timers if a node is hung at its start, even one that will recover.
The case now takes 0.1 s. The test is `a_deadlock_counts_although_a_link_is_repaired_only_long_after_the_run`. The test about hung hosts has a storm of 100 ms too, and fails without that wait.

**An untested cycle was called a slow cycle,** which the manual says does not affect a scheme. That happened past the limit on work, after Ctrl-C, and in a live fabric.

| What to call it | Why |
|---|---|
| A deadlock | Not chosen. A cycle that drains would then disqualify a scheme on no evidence |
| A deadlock, if the copy has a cycle when its work runs out | Not chosen. A slow cycle has one for most of its life, so this needs a tuned threshold |
| **An `untested_cycle`** | Chosen. The summary counts it, `check` names it, and the verdict says that a deadlock is not ruled out. The scheme is still ranked |

Of 948 drawn runs, 16 had an untested cycle, and each of those had a proved deadlock as well. We reached the limit before any deadlock only with a receiver of 1 kb/s, and that run was refused for its bound.

Two conventions stay. After a proved deadlock and past the limit, a probe's cycle counts as a deadlock, which affects only the count. And a copy that drains answers for later cycles until the next fault.

## Tried as a new user would

The oracle is a run with `watchdog.action = "off"`. The seeds are new: 250 from 12167000, 300 from 3167000, 100 from 2167000 and 60 from 1167000, and 110 on the three scenarios of the earlier bugs.
Scenarios that never pause are left out, and so are four runs that exceeded 8 s of CPU time.

| Watchdog | Runs | Lock without it | Extra reports | Missed |
|---|---|---|---|---|
| `lossless` | 473 | 137 | 9 | 0 |
| `drop` | 475 | 137 | 4 | 4 |

We looked at all 17, and none is a wrong answer about the run that was simulated.

- In 6, a later fault frees the oracle. Without the later faults, the oracle locks too.
- In 5, the watchdog had cut off a hung node before the cycle formed. In 2, only the watchdog's frames had parted the runs.
- In the 4 misses, a flush had parted the runs. In the three without faults, the oracle's cycle closed 1.5 to 38 ms after it. The fourth run was refused for its bound.

In none of these runs did a copy stand still without a cycle.

| Also tried | Cases | Wrong |
|---|---|---|
| The hostile campaign, from seeds 12168000 and 3168000 | 325 scenarios, 158 of them also without a watchdog, and 229 other placements or resumes | 0 |
| Scenarios with cycles under `lossless`, `drop`, and `drop` with 200 ms, on 1 and 4 threads and 2 processes | 60, of which one took over 40 s in processes and was not compared | 0 |
| The same, stopped and resumed | 120 by Ctrl-C, 44 of them after the simulation's end, and 120 by SIGKILL at times drawn alike. 39 runs had ended first | 0 |

`check` gave the summary's count of deadlocks each time, and found every promise kept in all 30 runs under `lossless`. Under `drop` with 200 ms, two rings with four deadlocks each failed messages, and `check` reported broken promises for both.

## The fault tests that were replaced

**Seed 145.** Two tests skipped `ideal`, because that seed disagreed with its oracle there. The oracle was wrong. Probes take time on links, and they part the two runs at 6.856 ms, before any action.
The watched run then truly locks: four ports stay paused from 7.5 ms until the flush at 13.9 ms.
The oracle is now a whole run under a watchdog that only probes, which takes the same course until the first action. The run without any watchdog must agree too, unless its pauses differ before that action.
Both tests keep their seeds and loads, and run under both profiles and both watchdogs.

| Other changes since 578639dc | Judgement |
|---|---|
| 19 tests of single switches in `cycles.rs` | Sound. They pinned queries, last probes and the wait before an escape, which are gone. The released tests of whole fabrics hold the same promises, and are unchanged |
| A send to a crashed host takes 4,297.6 ms, and not 69.7 ms | Sound. A job's timeout is now NCCL's 4,295 ms, and not 67 ms. The window is as narrow |
| `explain` on a crashed server: "ms for its clear-to-send" became "s for its clear-to-send" | Weaker, since that matches every unit. It now expects 4.29 s |
| Seven tests in `verdicts.rs` that ranked by lost messages, and one whose load changed | Sound. A failed iteration is now one loss however much of it failed, so their premise is gone. The new ones assert exact losses and orders |
| The words that tests in `advice.rs` and `causes/mod.rs` expect about faults | Sound. Faults, loads, seeds and outcomes are unchanged. The new sentences have fewer figures to assert |

No other test with a fault in the model, the engine or the command changed its limits, timing, load or seed. Those of the cluster and the live fabric were not part of this review.
