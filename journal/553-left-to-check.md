# What the fixes after c35146c9 left to check

These have no script in `known-issues/` yet.

## Tests that a review found looser

- `the_call_is_the_least_sure_…` checks no intervals when the call is unsure.
- `a_sweep_and_the_searches_do_not_hold_more_pieces_…` no longer asserts that a point meets every requirement.
- No test holds a scaled live fabric to a measuring run.
- A request that only empty packets get through fails in the end under `probe`, but not under `resend`.
- No test covers a user's lone `processes/0/log`.
- `more_rivals_need_more_evidence` is restored only for gaps.

## Estimates that are unsure, but not right

[Journal 600](600-making-estimates-right.md#what-is-still-wrong) lists the figures that are still wrong.

Work that never landed also reported that reads to a job's hosts are up to twice too slow, and that small experts under DCQCN are a fifth too slow.
It found a cut on Kestrel that an answer confirmed by `--survive link` fails, with 7.27 ms against 6.85.

## Leads

- A server that cannot write its own file can forget added servers once its disk is emptied.
- After a rollback with memory and with clocks left behind, a later disk's deletion can take the result of a run that was queued at the snapshot.
- The proof before a removal ignores an unread earlier ledger on the leaving server.
- The probe of a store misses a disk on which only fsync hangs.
- A live upgrade leaves out a load that this build plans differently. A live job once stopped for good after long outages, with no failed message.
- A cluster's page uses the intervals of fixed seeds for `--seeds auto`. An unreadable scenario is a note in the verdict, and not an error.
- `run --resume` on a killed comparison of designs writes a `verdict.json` there, and `runs fetch` leaves a stale one.
- `hpcc-fct` gives a slowdown of 0.2 for a sprayed message. HPCC flow files that were joined lose their later flows without a warning.
