# A copy of the whole run finds the deadlocks that a watchdog averts

## The problem

[A copy](146-a-copy-decides-what-is-a-deadlock.md) was made only where a watchdog had acted on a cycle. An earlier release could keep the cycle from forming, and
[the scheme then passed `deadlocks = 0`](bugs/early-release-hides-a-deadlock-from-the-gate.md) although it locks on switches that can be bought.

## Options

The trial is seeds 201 to 900 of a ring of five switches with two slow receivers, under `dcqcn`. Of those, 412 lock with `watchdog.action = "off"`.

| What is tested | Missed | Reported, although it does not lock without a watchdog |
|---|--:|--:|
| Only the cycles of the run, as before | 6 | 4 |
| Also a copy from the first release, whose watchdog only probes | 1 | 4 |
| **Also the whole run again, without a watchdog** | 0 | 4 |

We built the second first, and expected it to be exact. But its watchdog still probes, and probes take time on links. The third is simpler, since it needs no replay, and a user can repeat it with one setting.
The four extra reports stay, because in those runs a cycle formed and its copy locked.

A fabric stands still behind a node that hangs, so if the scenario has a freeze or a pause storm, the copy keeps a watchdog that gives up on that node. It may then still differ from a run without any.

## What it costs

The copy is made only if the watchdog probed or acted, no deadlock has been found, and the routes can form a cycle. Before, any fault was taken to allow a cycle. Now only one counts that can cause a detour,
which leaves out slow links, bit errors and the faults of hosts with one link. A run that is repeated takes about twice as long.

The copy has the usual limit on its work. If it reaches that with a cycle of waits, the run has an `untested_cycle`. If it has no cycle then, nothing is reported.

The run itself has no pauses that belong to such a deadlock. So both times in its rows are that of the first probe, by which `explain` knows not to blame any pause on it.
