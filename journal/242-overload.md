# Overload

## The problem

With 1,000 workers and one core for each server, the workers lost their leases and almost nothing was saved from then on. A pause of 6 s was enough to set that off.
Reading the code showed three loops that could sustain it. We did not trace which one did.

- Each heartbeat was a request to etcd, which ends leases by its own clock. So a backlog cost every worker its runs, and they all joined again.
- A server that had fallen behind refused its callers, who were back at all three servers within 0.5 s.
- Nothing limited the commits in progress, and each waiting request sent a probe every 2 s.

## The changes

| Change | What it does |
|---|---|
| Leases are keys that the servers remove | A server writes the workers that it has heard in one value, at most ten times a second. A lease ages only while the server's own heartbeats come back through the ledger |
| Turns | A server works on 64 claims, 128 commits and 32 queries. One that has waited for 8 s is refused |
| `retry_after_ms` | Refused callers stay away for 3 ms for each worker, so they return at a fixed rate |
| Group commit | Reads and transactions of etcd share requests, as nested transactions. Records share their folder's fsync, and one that two peers send is written once |
| Small bundles travel inside the commit | That spares three requests for each run |
| An answer counts as a probe | A worker's heartbeats then spare it all probes |

## What did not work

The first batches left every 4 ms. With 40 workers, etcd's CPU for a run only went from 13.6 to 11.7 ms, in a development build. Batches grow by themselves only at the bottleneck, and each stage drained its own queue at once.
So the time between batches is now 0.2 ms for each claim or commit in progress. An idle server does not wait at all.

## Figures

The changes were measured only together. Each figure is one try.

With 200 workers and all three servers on one core of a shared machine:

| | Runs a second | Servers' CPU for a run | etcd's | Workers' and runs' |
|---|---|---|---|---|
| Before | 38 | 13.1 ms | 15.4 ms | 42 ms |
| After | 72 | 7.4 ms | 7.3 ms | 42 ms |

The reproduction has 330 workers, and three servers on one core. At 578639dc it saved 30 runs a second with 20 workers, and none after the pause.
A development build now saved 56 and then 39, at a load of 150 on 32 cores.

`bench/cluster.py overload` had three servers on one core, in a development build at a load of 170 to 310. It saved 16 runs a second with 40 workers and 35 with 400, and lost no lease. It was stopped before it had a figure for the pause.

A search of 100,000 queued runs that found nothing took a median of 0.32 s for the whole command, in a development build at a load of 140.

**Not measured:** the rate with 1,000 workers, and the share of the peak under overload. Both need an idle machine.
By the table, a run takes 57 ms of CPU in all, which would give 32 cores about 560 runs a second. That is an extrapolation.
The worker's 42 ms are mostly the kernel's, for a new process, its zeroed pages and its files. So 1,500 a second needs one process to do many runs.
