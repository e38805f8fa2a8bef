# A review of the tests that changed with the new packet core

A test that is wrong must be replaced by one as strict. So we read each edit or deletion of a test or an invariant's check between b31ad3ba and d488fde7, except those of the cluster.

## What had become weaker

| Check | Finding | Remedy |
|---|---|---|
| The sprayer's invariants | They ran only at the end of a run or window, and on a checkpoint. No gain was measured for that, and a bad count of REPS can be overwritten before then | They run at every barrier again. The cost was not measured |
| `the_intervals_meet_the_range_of_the_packet_runs` | The bound on the read tail grew with a queue that the run itself reports, and was no longer tied to the figure | Both earlier bounds apply beside the new one. See below |
| `a_run_under_way_says_how_far_it_has_come` | It lost the words on progress, just as the page began to show progress only if it has figures so far | The run's own page must show a percentage |
| `an_unsure_limit_on_a_few_reads_is_decided_by_packets_from_the_start` | It replaces two known issues. It checked the sampled interval, but neither the figure nor the fluid interval | It checks all three |
| `a_few_reads_can_meet_the_deepest_queue_of_another_load` | It skipped a figure without evidence | Such a figure's interval is checked |

### The interval of the read tail

Packets give 885 to 1,005 µs. The interval was 368 to 1,250 µs, and is now 345 to 1,485 µs.

The earlier assertion fails if it is restored word for word. It allowed twice the stored `low`, which was the lower end of the windows' range. That field now holds the interval with its luck and its measured width, and the windows' range is in `doubt.core`. So the test reads it there.
The range has also lost its own margin, so the limit is 1,573 µs where it was 1,441 µs, and the bound from the queue is 1,555 µs. **The upper end is thus checked 8% less strictly, and today's interval would miss the earlier limit by 3%.**
We accept that, because the interval now allows for the deepest queue of 288 µs on purpose, which [fixed a wrong mark](bugs/sampled-run-surely-passes-a-small-read-under-dctcp.md). The rule for the lower end is unchanged.

### The interval of the share of time paused

The same test failed at d488fde7 on a bound that had not changed: `paused_share` was 0 to 1, for 0.79 with packets. In b31ad3ba it was 0.52 to 1.
Commit 4f2c2a9b had taken the lower end from every share whose operation no window held, because one of a collective had been contradicted. The bound stays.

If only a collective loses its lower end, both this test and that commit's own pass. A read, a write or a message then has the rule of b31ad3ba. No campaign has tried that, and a lower end can still be wrong where a window held the operation.
A first try asked for the load of the figure. It gave 0.21 to 1, so the rule now looks for the load that has the whole run's share.

## What is as strict as before

| Check | Why |
|---|---|
| A switch's queues | Only the checks of linked lists went, with the lists. Sums, limits and backlogs are checked at the same depths. A lost or doubled packet replaces the cycle in the test |
| Scale-up connections | An entry may be empty only in the new idle state, and must be empty then |
| Timers, port grades, the path log, REPS's cache, the send queue | The same conditions hold of new fields, or the field is gone. A burst still marks its QP for the next barrier |
| The known issue on a job under HPCC | `senders_under_hpcc_drift_apart_for_a_round_trip` has its scenario and its factor of two |
| The known issues on a small read under DCTCP and HPCC-PINT | The test in the table above has both scenarios, and demands exactly the figure of packets |
| Selective ACKs, the scoreboard, the path log's table, the flat map, routes, forged checkpoints, shares of cores | The calls changed, and the expected values did not |
| The layouts of a QP and of a queue | Each test pins the new layout |
| Copies of telemetry | `copy_from` is gone, and `path_load` tests what replaced it on the same lengths but zero |
| The time left | It has two tests now, both with a resumed run |
| Bit errors in the fluid engine | The engine no longer refuses them, and two tests compare it with packets |
| The interval of a load without a window | The fixed factor of two is gone, and the test demands exactly the measured width |
| The times that `describe` expects | The tolerance is the same, and journal 1143 has the new measurements |
| The corpus | The counts follow the new halls, and the drawn set is still a light one that is not stored |

`far_off`, the scheduler's comparison with a plain engine, coarse units and reservations of memory became stricter. The tests of the Python package and the audit outside the cluster only gained lines.
