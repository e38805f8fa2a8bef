# Every packet of `hall-16k`

## The question

Does the new core run `hall-16k` under `dcqcn` to its end in 20 minutes and 6 GB on 32 cores, and do the measured intervals hold its figures? The only exact run is of 8e71031c, whose tuner chose other algorithms.
This needs 32 cores that do nothing else for over half an hour, so it is asked of a borrowed machine.

## What was measured

**The goal is missed, and the second question is open.** Commit d488fde7 ran on the machine of [journal 1260](1260-where-the-time-of-the-main-job-goes.md), once, and was stopped after 1,833 s.
It had then done 40% of its work and 1.04 s of simulated time, and expected 44 more minutes. That would be about 75 in all, against 85 for 8e71031c on a shared machine. It had taken 35,218 CPU-seconds and 6.8 GB.

So it kept 19 of the 32 cores busy, spinning included. In a sample of 15 s among the experts' all-to-alls, the cores were idle for 24% of the time, and spun or yielded for 23%.

## What stands in the way

At that pace the whole run would take 88,000 CPU-seconds, or about 490 ns for each transmission, where the slices take [230 on one thread](1290-the-new-core-against-its-goals.md). Half of the cost of this run therefore lies in sharing it among threads, and the cores that it leaves idle add two thirds again.
A faster switch or NIC cannot close that. [The longest task of each step](1142-steps-on-many-threads.md) and the mail between cores come first.
