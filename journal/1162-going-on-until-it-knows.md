# What a command does when a mark is unsure

## The problem

After an unsure verdict, `run` suggested four times the coverage, or packet runs of every scheme. It did not say how long those would take. More coverage rarely decides, because a run has already spent half its budget again on what is unsure.

## What it does now

After fluid runs it suggests the sampled engine, whose windows can now [answer some gaps](1160-packets-answer-the-gaps.md). After sampled runs it suggests packet runs of the chosen scheme and its nearest rival, with the time that `describe` expects. That halves the work for four schemes.

## What is missing

The goal was that the command itself spends more packets on a mark that could change the choice. It still does so only once, within each run, and only if the run can go back to earlier times. None of these was built:

| Option | What stands in the way |
|---|---|
| More windows in a run with many QPs | Its restart points are too large to keep, so each window would replay seconds of the fluid pass |
| More rounds of windows | What stays unsure on the corpus is a chance of a timeout or the width of an interval. No window removes the first, and we do not expect one to narrow the second much |
| Packet runs of the best two, started by the command | For 16,384 GPUs that is 100,000 core-seconds a run, which a user must choose to spend |

## Collectives that overlap

[A job under HPCC](978-two-cases-under-hpcc.md) fills 330 to 360 kB of a buffer while two reduce-scatters overlap, and no window went there. Such overlaps are now candidates under a scheme that reads telemetry.
The sampled figure rose from 43 kB to 171 kB, which is only just within a factor of two. Coverages of 40% and 60% gave 179 and 170 kB, so the rest probably comes from the rates that a window inherits.
