# Leads on the packet engine and its loads

Outside trials and reviews of c35146c9 left these suspicions without a script. Each row says what became of one.

## The packet engine

| Lead | Outcome |
|---|---|
| A slow receiver's headroom follows `switch.cell` | Fixed earlier. Seeds 11604007, 11604037 and 11604043 of the hostile campaign now agree between `[switch]` and the tiers |
| `incast_search` counts a frame in the cells of `[switch]` | Fixed earlier. It asks the node's own settings |
| The copy that tests a cycle ends too soon on a slow link | Fixed earlier, by the code: `time_to_settle` takes each link at its slowest. It was not run |
| Swift takes seconds after a short fault | Seed 22000037 ends at 76 ms since [the limit on pacing](bugs/swift-stalls-for-minutes-after-a-receiver-freezes.md). Seed 1903350 takes 1.96 s, and 1.47 s without its fault. It sets `nic.base_rtt = "1us"` on cables of 2 km, which gives Swift too low a target. Without that setting it ends at 58 ms |
| A permanent freeze simulates 34 s of pause refreshes | Left. That is how long NCCL waits, so it costs time and gives no wrong answer. The three seeds had simulated 29 to 38 s after 10 CPU-seconds, in 101 to 259 MB |
| Two seeds disagree with a run without a watchdog | Seed 12803069 still reports deadlocks that the run without a watchdog lacks. docs/faults.md allows that, since a watchdog changes the run's course. That this is the cause here was not shown. The campaign did not make that comparison for seed 12803050 this time |
| A plug-in's `ack->sent` falls, and `acked` passes what `on_sent` reported | The header was wrong, and is corrected. Both are offsets in the QP's stream, as for built-in schemes, and `conformance` already lowers `sent` at each loss |
| A request that only empty packets get through never ends under `resend` | [Fixed](bugs/request-that-is-always-lost-never-ends-under-resend.md) |
| No test covers a user's lone `processes/0/log` | The file is kept, and `a_users_lone_log_is_not_taken_for_that_of_a_subprocess` tests that |

## Jobs and inference

| Lead | Outcome |
|---|---|
| Virtual stages that do not divide the layers idle for too long | [Fixed](bugs/virtual-stages-load-the-pipeline-unevenly.md) |
| Tensor groups around experts, the backward gather of keys and values, and `tensor` above their heads | [All three fixed](bugs/tensor-and-context-groups-gather-too-little.md) |
| `routing.imbalance` accepts impossible values | [Fixed](bugs/imbalance-that-no-routing-can-give-is-accepted.md) |
| `placement.csv` repeats the rows of inference | [Fixed](bugs/placement-repeats-the-hosts-of-inference.md) |
| The warning on prefill and decode GPUs in one domain advises `[storage]` | It now advises other domains first, and `[storage]` only for storage. No test pins its words |
| `[[inference]]` accepts 12 decode GPUs for 8 experts | Left. Serving systems keep several copies of an expert, and docs/inference.md says so |

### Dividing layers

The table has the time for which the pipeline idles, from a small model of the schedule without communication. The program agrees on the first two rows, before and after the change.

| Layers, stages, virtual stages, micro-batches | Extra layers evenly spaced | In the first rounds | In the last rounds |
|---|--:|--:|--:|
| 16, 4, 3, 8 | 33% | 21% | 23% |
| 80, 8, 4, 32 | 25% | 9% | 10% |
| 18, 4, 3, 8 | 44% | 30% | 25% |
| 126, 16, 8, 32 | 7.1% | 7.5% | 7.1% |
| 61, 16, 2, 64 | 16.8% | 17.2% | 16.8% |

We chose the last rounds, which were never worse than before in 11 cases. Refusing uneven layers would have refused Llama 3 405B on 16 stages.
Our first guess was that only the manual was wrong, since the lead's own case gives each stage four layers.

## Admitted limits

| Limit | Outcome |
|---|---|
| K19, estimates of memory | Sampled `llama-70b` now takes 1,416 MB on one thread, for an estimate of 1.4 GB. It was not run on all cores. Packed `planes-131k` takes 4.1 GB for an estimate of 22 GB, so [the wrong refusal is open](bugs/sprayed-run-that-fits-is-refused-for-memory.md). No fix was tried |
| K20, memory that grows | A failed job of 3.5 million messages took 918 MB for an estimate of 1.2 GB. One of 71 million had 104 MB when it was stopped after 60 CPU-seconds. But a report takes 121 MB for 0.23 million pauses and 435 MB for 2.3 million, and [can abort](980-pause-trees-in-bounded-memory.md). No fix was tried. The growth of `watchdog` and of checkpoints was not measured |
| K35, disagreements with hardware and with uet-htsim | Open, and no fix was tried. In cases 14 and 15 the measured NICs send CNPs without marks, by a rule that we do not know, so a fix would be a constant fitted to one group's figures. docs/validation.md gives each miss |
| K36, idle leaves change the paths | They act as another seed, since a switch's hash follows its id, and we found no bias. Over 40 seeds, an all-to-all among 4 leaves took 339.3 ± 0.1 µs under REPS, and 339.4 ± 0.1 µs beside 3 idle leaves. With one path for each QP it took 414 ± 6 and 428 ± 7 µs. Those are standard errors |

## Tests that had been loosened

- **L10.** The test of the estimate of memory allows 0.8 to 1.25 times the peak again, for all six runs. We measured the peaks anew with a release build on one thread: `rails` 178 MB, `kestrel-pinned` 408 MB with packets and 161 MB as a fluid, `kestrel-lean` 130 MB as a fluid, and `llama-70b` 568 MB as a fluid and 1,416 MB when sampled.
  The earlier peak of that sampled run, 1,825 MB, would not pass.
- **L17.** The conformance test is as strict. It has the same checks, ranges and lengths, one more check and one more kind of event, and 1,000 sequences where proptest drew 256. It no longer meets new sequences on each run.
- **L18.** The replacement is as strict. The deleted tests pinned queries and last probes, which are gone. The engine's `watchdog/reports.rs` tests whole fabrics with cycles that lock late, drain or are flushed, and [journal 167](167-review-of-the-deadlock-rule.md) kept the crowded ring's seeds under a second oracle. This rests on the tests' names and on that review, and no mutants were tried.

## Overflow checks

`hall-16k` under `dcqcn` ran with packets in the dev profile, which checks for overflows, on two threads. Nothing overflowed in 15 CPU-minutes, when it was killed with under 1% done. So its later traffic, its measuring and its report were not checked.

## The thread pool under loom

Miri was not available. We ran a copy of `crates/forkjoin` under loom 0.7, and it found no fault. The copy is not kept, since it needed four changes.
It polls once in place of watching the clock, and yields after its work. Its stores to `tasks` and `is_asleep` are swaps, without which loom did not end.
A fence follows a helper's `SeqCst` store, because loom treats such accesses as acquire and release.

| Case | Preemptions | Executions |
|---|--:|---|
| Two phases of three tasks on two threads | 3 | All 230,316 |
| The same on three threads and then two | 2 | 239,999, until the time limit |
| Two phases that can end only if the helper wakes | 3 | All 51,232 |

Loom caught each of four mutants: a relaxed store of the tasks, a relaxed claim of one, a relaxed count of those finished, and the caller's fence left out.
