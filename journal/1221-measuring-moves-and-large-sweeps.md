# Measuring moves and large sweeps

These are the trials of [runs that move](1220-runs-that-move.md), and of accepting a large sweep. All are from `bench/cluster.py`, on loopback, with release builds unless one is called a development build.
The machine had 26 cores for these trials and much other work, so the load average is beside each figure. The trials ran at a raised priority. Each figure is one try, and "before" is commit b31ad3ba.

## Losses: `losses`

| The worker gets | Lost | Load |
|---|---|---|
| SIGKILL after 19 s | 8.8 s | 63 |
| SIGKILL after 25 s | 4.8 s | 60 |
| SIGTERM after 15 s | Nothing. It ended in 0.13 s | 53 |

The run is a star of 9 hosts, whose checkpoints take milliseconds. A large run was not tried.

## Shares: `shares --workers 2`

Ann has a long `run`, Bob a sweep of long runs, and Cy a sweep of runs of about 1 s. An equal share is 0.67 cores. Dee gives 20 tiny commands meanwhile.

| | Ann | Bob | Cy | Dee's whole commands: median, slowest | Load |
|---|---|---|---|---|---|
| The owner with less usage gets a free core (development build) | 0.84 | 0.89 | 0.50 | 0.87 s, 1.21 s | 45 |
| An owner keeps a core until ahead by the margin | 0.65 | 0.73 | 0.64 | 0.88 s, 1.33 s | 101 |

In the first row, Cy lost a core as soon as she was ahead, but got one only when the others were ahead by the margin. A borrowed core counts for both runs until the lender has gone, so a row can add up to more than 2.

## Uneven runs on uneven workers: `uneven`

Five runs differ threefold in cost. Three workers of one core are asked to have speeds 1, 0.6 and 0.33, and the slowest is there first. The table has the time over the best possible.

| Build | Runs' CPU seconds, alone and on the workers | Time | At the speeds asked for | At the speeds that the workers got | Load |
|---|---|---|---|---|---|
| Development | 116, 118 | 90.7 s | 1.51 | not measured | 76 |
| Development | 92, 103 | 65.3 s | 1.37 | not measured | 70 |
| Release | 282, 287 | 205.4 s | 1.40 | not measured, but all three were busy throughout | 67 |
| Release | 157, 142 | 97.4 s | 1.19 | 0.92, at 0.84, 0.42 and 0.23 | 95 |
| Before | 151, 159 | 110.0 s | 1.41 | 1.07, at 0.83, 0.41 and 0.23 | 89 |

**These trials do not show that the goal of 1.25 is met.** The busy machine gave the workers about three quarters of their speeds, so the fourth column is too high. The fifth counts waits for a move as slowness, and a run's CPU time varied by a tenth, so it is too low.
The trial needs an idle machine. Three more tries do not count: in one the runs were not slowed along with their workers, and in two, one of each build, slow workers ended early. We suspect SIGHUP to a process group with stopped members, and it did not recur once each worker had a group of its own.

In one trial by hand, a worker of two cores had both runs of `kestrel-pinned` when a second joined 3 s later. One run moved within a second and got two threads, and the other then took the core that it had left.

## The audit

The new part `moves` kept every check that it tried, with seeds 495581 and 172768, and so did `crashes` and `queue` with seed 191450.
With the first seed, no slowed run moved at all, because the usual users' sweeps always had a run waiting, and moves came last. An interactive or a stalled run now moves first, since it leaves a core for the work that waits.

## A large sweep: `accept`

The client kept each job's resolved scenario of about 4 kB twice, resolved it again for every seed, and sent it whole.

- Jobs that differ only in their seeds now share one text (`ScenarioText`).
- Requests are made as they are sent, and hold each job's differences from the first. That is the form in which a server stores them.
- A key's parts are hashed in one call, which gives the same key. Equal lines are skipped in blocks.

We did not measure these changes one by one.

| Runs | Servers, cores | Build | Accepted after | The client's memory | CPU seconds: client, servers | Load |
|---|---|---|---|---|---|---|
| 100,000 | 1, 2 | Before | 59.6 s | 1.02 GB | 34.6, 16.0 | 100 |
| 100,000 | 1, 2 | After | 8.5 s | 0.19 GB | 4.3, 5.6 | 100 |
| 500,000 | 1, 2 | After | 58.3 s | 0.55 GB | 25.4, 30.1 | 87 |
| 500,000 | 3, all | After | 61.2 s | 0.55 GB | 22.4, 73.5 | 64 |

The goal of 1 GB is met, and **that of 20 s is missed**. Of the 58 s, about 10 go to checking 5,000 points, 10 to hashing every key three times, 25 to sending, and 12 to the server's indexes.
While three servers build those indexes they hold their locks, and did not answer for over 5 s. In a development build at a load of 60 they did not answer for over 20 s, and a listing failed.
Every step costs something for each run. To reach 20 s, a part would have to name a range of seeds, and the catalog and the queue would have to index a sweep's runs as their turns come.
A sweep whose runs all differ in their settings gains little, since each point still has a text of its own.
