# An outside check of spans, the cluster and the live fabric

Someone who wrote none of the code checked the changes since 82750f48 on the release program, for 35 minutes. The load average was 100 to 320 on 28 cores, so no time here is a benchmark.
No result or message was lost, doubled or changed under faults. Full coverage gave three kinds of wrong marks, and the live fabric had one more hole. [A patch](patches/1475-outside-check.patch) has the scripts.

## Faults under load

These are parts of the outside check of the promises, with [the patch for moves](1270-checking-runs-that-move.md).

| Build | Parts | Seed | Faults | Promises kept, broken |
|---|---|---|---|---|
| 6218ed2a | `cluster`, `team` | 147501 | 29, 35 | 44, 0 |
| 6218ed2a | `live` | 147501 | 65 | Void: no client got in |
| 6218ed2a | `moves` | 147502 | 18 | 7, 0 |
| 6218ed2a | `impatient` | 147502 | Not counted | Void, likewise |
| 6218ed2a | `live`, `impatient` | 147503 | 58, 48 | 29, 0, without four malformed probes |
| 81232b3d | `cluster`, `team`, `moves` | 147504 | 28, 32, 30 | 44, 0 |
| 8b8ba669 | `live`, `impatient` | 147505 | 51, 35 | 29, 0 |

The judges caught every forged history. The check itself had two faults, which the patch mends. Its clients still said `hello 1` from another machine, which the changelog says is refused.
And a race let its prober send a `status` with too many words. The NIC refused those, and the judge crashed on them, so seed 147503 was judged without those four events. No fault run was made on a later build.

Commit fae1b270 kept every step and assertion of its test, but left a hole of the same kind. If the leaf restarted once before the true time arrived, the NIC's successor served an inbox without a delivered message.
Commit c8312b30 closed that, also for two restarts. If the true time arrives only after 6 s, the NIC still serves. That is [a known limit](951-proof-for-an-unused-nic.md), which `live.md` now states.

The shorter manual had lost five promises, which df80ce4b put back. They are about cancelling an ended sweep, an old server beside its replacement, what workers run, windows that have ended, and a live bound that is refused.
We compared `cluster.md`, `live.md` and `promises.md` with their earlier text, and no other page.

## Estimates against packets

*Small* scenarios are those of the estimates' campaign, with `doca-rtt` added. *Long* ones last over 70 ms, and have experts, hot receivers, and a fault in six of ten. Limits are 20% from three packet runs.

| Build | Scenarios | Estimate | Sure marks contradicted | Marks unsure |
|---|---|---|---|---|
| 6218ed2a | 60 long | 100%, spans of 20 ms | **4** of 623 | 67% |
| | | 10% | 0 of 551 | 71% |
| 6218ed2a | 110 small | 100%, spans of 200 µs | **2** of 1,777 | 38% |
| | | 10% | 0 of 1,312 | 54% |
| | | The default, which is exact at that size | 0 of 2,867 | 0% |
| 81232b3d | 44 long | 100%, spans of 20 ms | **1** of 404 | 72% |
| | | 10%, with `max_exact_work = 0` | 0 of 523 | 64% |
| 81232b3d | 149 small | The same | 0 of 1,881 | 52% |

Only one scenario was large enough for a true estimate at the default coverage. It had 128 hosts under `doca-rtt`, experts, hot readers and a failed link. On 6218ed2a all its 71 intervals met two packet runs, and so did those at full coverage.

| At full coverage | Found by | Now |
|---|---|---|
| A job's `slowdown_p50` was a third of that of packets, and surely passed. The fluid engine's interval missed too | The four marks above | [It has no bounds](bugs/estimates-miss-the-slowdown-of-short-slices.md) |
| A count that no span had was surely zero | The two marks above, and then a read aimed at a job's drift, with default spans | [Fixed](bugs/full-coverage-misses-an-overflow-after-a-drift.md). Both cases are unsure on 0edc5660 |
| Drops under bit errors are surely zero if no span had any | The last mark above | [Open](bugs/full-coverage-misses-an-overflow-after-a-drift.md) |
| A timeout that only the fluid model had stays in the figures, though its mark is unsure | The search for that read's time | [Fixed](bugs/full-coverage-keeps-a-timeout-of-the-fluid-model.md) |

Moving a seam through an incast, at 17 offsets, gave no wrong count. One table of slowdowns at full coverage had six slices with a slowdown of 0, which we did not trace.

19 long scenarios, 10 of them at full coverage, had the same digest, figures, intervals and tables on one thread, on four, on a cluster, and after up to three kills. In 12 of them a kill came before the simulation had ended.
Six more were left out, since one thread took over 30 s. One of those was looked at. Its simulation took 5 s of 45, and the rest came only with requirements, one of which it missed. A packet run with them took 4 s in all. That was not traced either.

## The same results

`scripts/same-results` compared 82750f48 with 8b8ba669 on 100 new scenarios, of which 16 were refused and one took too long. At first all 83 differed, in the tables `faults` and `ports`.
Those have new last columns, as the changelog says, and their earlier columns were equal in all 83. Without the two tables, nothing differed in any placement.

## The tests that were changed

| Test | Judgement |
|---|---|
| `gaps_of_the_fluid_model_close` | As strict. Its old assertion was the bug. Every gap must still close without a queue limit, and exactly one must stay with it |
| Tests of estimates set `max_exact_work` | As strict. That keeps what they tested, and the new default has tests of its own |
| The share of the traffic in windows, with `span = 4ms` | As strict. Its assertions are the same |
| A sampled run's memory on a cluster, with `span = 500us` | Its limit is the same, but its load is not. It says nothing of the memory of default spans |
