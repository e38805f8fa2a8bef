# 1793: One repeat of a run serves the cycles after many faults

## The problem

[1791](1791-copies-from-the-faults-so-far.md) simulates a run again from its start for each cycle that follows another fault. We guessed that only a large run would use up the limit. A run of 8 hosts and 5.3 million transmissions did so after about 23 faults of 1 µs each, and its scheme could no longer pass.

## The options

| Option | Outcome |
|---|---|
| Raise the limit | The work stays the number of faults times the run. Not built |
| Let the copy keep all faults, and start afresh only if it still has a cycle at the next | A cycle behind a slow receiver lasts for tens of milliseconds, and so spans several faults. Not built |
| Let the copy keep the faults that only degrade, which cannot free a locked queue | Later bit errors have removed the report of a deadlock, so this would bring that bug back. Not built |
| Rid a snapshot of its later faults, and start afresh only where that is not possible | Chosen |

`Node::adopt_faults` replaces the lists in a node: its fault events, the rates of its ports, its host's rates, its paces of grants and its bit errors. The faults are put off and not removed, so the copy's nodes and its lookahead agree. Their disagreement was the crash that 1791 fixed.

A list can be replaced, but an end that has been worked out from it cannot. `Experiment::when_faults_are_foreseen` says from when that may be so, and names every kind of fault, so a new kind does not compile until it has been placed.

| Fault | Foreseen |
|---|---|
| A crash or freeze of a host that computes, or an outage in a scale-up domain | From the start |
| A slow link, receiver or sender | One pause and one packet of the slowest host ahead |
| Any other | Never |

## The check

We ran 120 drawn scenarios, each with two recurring faults of eight kinds among its cycles, in this build and in the one that starts afresh for every fault. All had the same digest and the same `watchdog` table. Eight had deadlocks, and 85 had slow cycles.

## What is left

Faults of the first row still cost a repeat each, if cycles follow them. So does a cycle that locks only after a release, for the copy that checks it from the start.
