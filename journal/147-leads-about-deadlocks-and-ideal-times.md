# The testers' leads about deadlocks and ideal times

These are the first two [leads about the model](133-the-testers-leads.md).

| Lead | Outcome |
|---|---|
| Six rings reported a deadlock over 12 ms after the watchdog first acted, and do not lock without it | Fixed where the first action is on a cycle, because [a copy that drains](146-a-copy-decides-what-is-a-deadlock.md) answers for later cycles. The six rings were not kept, so we drew others: on about 620 rings and drawn cyclic routes, such reports under `lossless` went from 5 to 0. One that follows an earlier release or flush is a true deadlock of the run that was simulated |
| Seed 12750013 reported five deadlocks, and finishes without a watchdog | Fixed. On the same course, the copy from its first cycle drained, and it reported only slow cycles. Later changes to NICs gave it another course, on which it locks without a watchdog and reports that. The test is `a_deadlock_is_reported_only_if_the_pauses_would_not_end_without_a_watchdog`, with those in `watchdog/reports.rs` |
| Seed 12915094 reported no deadlock, and locks without a watchdog | Fixed. It reports one at 82 ms, and the unwatched run's cycle closes at 97 ms. The test is `a_cycle_that_waits_for_a_queue_which_moves_once_more_is_a_deadlock`, whose copies also lock later than the action |
| A message of seed 2750029 took 0.89 of its ideal time | Not a wrong answer. The `paths` table shows that its flowlets crossed two spines at once. Alone it would be one flowlet on one path, which is what `ideal_ns` means |
| A message of seed 6750031 took 0.41 of its ideal time | Not a wrong answer. Its shortest path has a link of 25 Gb/s. A switch on that path was isolated, and the `paths` table shows a detour on links of 1,600 Gb/s. `ideal_ns` is for the fabric without faults |

[The description of the tables](../docs/records.md) now says that `ideal_ns` is not a lower bound, and names both cases.
