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

About 20 figures are still wrong, and their marks are unsure. [Journal 600](600-making-estimates-right.md) lists them. A tree beside a checkpoint, and collectives with slow receivers, are worse than at c35146c9.
Runs of over 100 GB keep shortcuts that smaller runs have lost, and the campaigns seldom try them.

Work that never landed also reported that reads to a job's hosts are up to twice too slow, and that small experts under DCQCN are a fifth too slow.
It found a cut on Kestrel that an answer confirmed by `--survive link` fails, with 7.27 ms against 6.85.

## Suspected losses, from reasoning only

- After a restore without `--trust-this-disk`, a later disk can expel a server that is just restarting.
- Old images that cannot hear the working cluster work alone. When they give way, results that only removed servers hold cannot be fetched.
- If the later list's servers have all restarted, old images overrule them, and deny their results until those servers are started again.
- After a rollback with memory, a result can be lost if every server restarts and stalls for 5 s as the later disk returns.
- Saving a run again with fewer reruns replaces the saved ones.

## Other leads

- Rival lists of servers are compared by index, so a number that is used again after a restore goes unnoticed. `add-server` signs with the lowest file, even if that server never joined.
- An outside check twice called a run "committed twice". Both were probably results without tables that were simulated again for their tables.
- A live upgrade leaves out a load that this build plans differently. A live job once stopped for good after long outages, with no failed message.
- A cluster's page uses the intervals of fixed seeds for `--seeds auto`. An unreadable scenario is a note in the verdict, and not an error.
- `run --resume` on a killed comparison of designs writes a `verdict.json` there, and `runs fetch` leaves a stale one.
- `hpcc-fct` gives a slowdown of 0.2 for a sprayed message. HPCC flow files that were joined lose their later flows without a warning.
- A CSV is refused if its title is a bare number, or if a space follows the closing quote of a field of several lines.
- Python's `advice` and `answer` give settings as text, so a count from there names a host in `set`.
- `tune`'s baseline keeps a Pmax that a Tomahawk lacks. `${X-106}` in a script takes the default if `X` is empty.
- The model's broadcast inside a server is three times too slow at 8 to 16 MiB, against SuperBench's log of A100s.
- Ten targets for files, and all those for sockets, have not been fuzzed since before 578639dc.
