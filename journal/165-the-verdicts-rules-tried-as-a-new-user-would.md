# The verdict's rules, tried as a new user would

Someone who had not written [the ranking](140-one-key-for-the-ranking.md) or [the verdict's scope](144-a-verdict-names-its-runs.md) tried both through the program, on drawn cases.

## The ranking

Each scenario had 12 hosts, four variants and one to five seeds. It drew reads, a job, background traffic, faults, queue limits, a chip with too much buffer, a tight watchdog and requirements.
Each pair of variants was then judged alone. Losses were counted again from the `messages` table.

| Checked | Cases before the fixes | Wrong | Cases after | Wrong |
|---|--:|--:|--:|--:|
| A pair has the same order alone | 750 | 0 | 366 | 0 |
| The same, with seeds deleted at random | | | 204 | 0 |
| The losses of a variant that lost messages | over 135 | 0 | 84 | 0 |
| A queue at its limit fails `overflow` | over 88 | 0 | 69 | 0 |
| No standard hardware after the watchdog acted, or with too much buffer | over 97 | 0 | 65 | 0 |
| A sweep's best point is first in `run`, or ties in the key | 120 | 0 | 56 | 0 |
| The closest of a failed `advise` is first in `run`, or ties in the key | 61 searches | 5 | 32 | 0 |
| A pair that is too close to call has neither far behind on every seed | over 430 | 2 | 212 | 0 |

Ten more scenarios broke the checking script in the first round, and are among those of the second. With deleted seeds, 2 of 140 variants had no rank.

**`advise --seeds 5` chose its closest candidate on the first seed alone.** In one case that candidate lost 8 operations on the five seeds, and the one that `run` put first lost none.
To run every candidate on every seed would multiply the cost of a search. So only the best is run on the other seeds, when the search gives up, and that is repeated until the best has them all.
It costs nothing with one seed. The test is `the_closest_candidate_is_the_one_that_a_run_on_the_same_seeds_puts_first`.

**A miss that no figure shows counted only sometimes.** A scheme whose queues were at their limit on every seed was "too close to call" against one that met `overflow`.
A rival whose load never finished surely lost, in a sentence that said that no figure set the two apart. A `Lead` now lists these objections once, for either side, and both the call and the words read that list.
We did not make the figure infinite instead, because the table of gaps would then show drops that never happened.

**Figures that an earlier build stored met `overflow` at a queue limit**, as [141](141-results-that-a-real-switch-gives.md) says. They do count those queues, so the mark is now added when they are judged.
It is not added when they are read, since a cluster writes them again.

## Stale and partial verdicts

Each sequence had up to 12 steps: `run`, a kill or Ctrl-C, `--resume`, other requirements or loads, deleted or copied runs, killed sweeps, and `report` above and below. `serve` was asked after each step.

| | Sequences | Steps | Verdicts written | Sequences with a wrong answer |
|---|--:|--:|--:|--:|
| Before | 30 | 308 | 106 | 9 |
| After | 60 | 682 | 246 | 0 |

The draws showed the first two of these. The others came from single tries after reading the code. The tests are in `crates/cli/tests/cli/outdated.rs`.

| Wrong answer | Cause | Now |
|---|---|---|
| `serve` kept a verdict after a run was replaced by one with other requirements (6 sequences) | Requirements change no digest | A run is also named by the hash of its scenario. Its time of asking would do too, but `verdict.json` would then differ each time |
| After `rm -r o/*`, a whole comparison said that 596 of 600 runs did not finish (3 sequences) | The hidden plan of the earlier command took the new runs for its own | A plan has its time of asking, and owns no later run |
| `explain` counted 1 of 24 runs as missing, where `run` counted 577 of 600 | It read no plan | `planned_beside` gives the planned runs that belong below a folder, for `run`, `report` and `explain` |
| `report` on one scheme's folder read as whole | It read no plan above that folder | The same |
| `report` on the runs of a killed sweep read as whole | A sweep had no plan | Its state has one. `report` refuses the sweep's own folder, as it does once there is a table |
| After `rm -r all/o` and a new run there, `all/verdict.json` stayed, with a pass for runs that now failed | A folder that did not exist was taken to have no verdict above it | Its path is resolved as far as it exists |
| `serve` said that 2 of 2 points of an old sweep passed, above rows that failed | The stored page has the rules of its build | The list says that another build gave the answer. It cannot be made again without the sweep's command |

A plan is a hidden file, so `cp -r o/* copy` loses it. A new verdict on that copy then counts only the runs that had begun.

Eleven comparisons and sweeps of 578639dc were opened. Every figure was the same. Marks changed in four, each of which had a queue at its limit, and one of those had another leader.

## The tests that were changed

- `another_users_private_receipts_stop_a_report_only_if_they_could_change_it` has the same assertions, on runs in the form that depends on receipts. `a_verdict_above_that_cannot_be_removed…` differs only in the words that it expects.
- The tests of message counting asserted a rule that is gone. Their successors cover reads, flows and iterations in `run`, sweeps, `tune` and `advise`.
- The test of equal schemes had allowed 130 false calls in 2,000 for two schemes. It allows 100 again, which is the 5% that the manual states, and finds 87.
- That test no longer bounds the sure gaps among many schemes, and `more_rivals_need_more_evidence` is gone. Both follow from judging pair by pair.
