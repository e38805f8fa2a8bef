# One limit on memory, and a watch on it

The estimate of memory was wrong in both directions. Five kinds of run passed it and were then aborted, or took up to fifty times as much. Two kinds were refused though they needed a sixth of it or less.
`FABRIC_BENCH_MEMORY` applied to the estimate alone. More terms would only have mended the cases that had been found, so the estimate now matters less.

## The design

1. **One limit.** Tables, sorters, saved states and windows are all sized by the same figure, whether the system or the user gives it.
2. **What only saves time is no reason to refuse.** The report's tables and the saved states each take at most a quarter of the limit. They count when runs take turns, and a run that is alone always begins.
3. **A thread watches the process,** every 20 ms. Above a bound it first has the allocator give back what is free, and looks again.

| Limit | Runs stop, with checkpoints, at | The command exits at |
|---|---|---|
| The machine or a cgroup | 95% | 99%, before the kernel would kill it |
| `FABRIC_BENCH_MEMORY` | 95% | 125% |
| `ulimit -v` | 65% of the address space that was left | The first allocation that fails |

The three aborts under `ulimit -v` came at 68 to 70% of the address space, hence the 65%. Stopping is the path of Ctrl-C, so it needed no code in the engines.
It applies only while a run holds a reservation. A report has nothing to store, so it may go on to the second bound.

Stable Rust has no hook for a failed allocation. Ending in the allocator would break `try_reserve`, by which readers refuse a large file. So the allocator only notes the failure, and a handler of `SIGABRT` turns the abort into a message and exit code 3.

## Wrong guesses

- I first let the command end at any limit. Under a limit of 1 kB it then ended before it could refuse the run, so the second bound is at least 150 MB.
- I thought of admitting runs up to twice the limit, since the estimate is only good to a factor of two. A cluster's worker relies on the refusal to send a run to a larger one, so I did not try it. A run whose fabric is overestimated is therefore still refused: 65,536 hosts with few reads are estimated at 370 MB and take 215.

## Limits

- A checkpoint takes memory too. In a cgroup, the last 4% may not hold it, and the run then goes on from its previous one.
- A run can grow past a cgroup's limit between two looks. The kernel then kills it, and it also goes on from its previous checkpoint.
- It was tested under `ulimit -v` and `FABRIC_BENCH_MEMORY`, and the refusal under a mock cgroup. **It has not been tested under a real cgroup.**
- The library ends nobody's program, so its users get only the first two points.
- The cost of the test for null in each allocation, and of the thread, was not measured.

## Slow steps that were traced and not mended

| Case, on 265ee6e6 | CPU | Cause |
|---|--:|---|
| 16,000 `[[reads]]` tables on three hosts | 9.2 s | A host scans all its loads at each completion (`on_other_completion`) and for its next timer (`find_next_timer`). The census takes another third |
| 2,000 `[switch.named]` tables | 2.5 s | All named tables are cloned many times over. `Fabric::settings_like` does so for each switch |

30,000 flaps under the fluid engine took 1.1 s, and a fluid incast of 8,192 senders 0.8 s. Those are a third and a quarter of the sizes that had been reported as slow, and showed no hot spot.
