# The manual and its promises, from outside

## The problem

The manual was cut, and a promise that has vanished or become weaker counts as broken unless the changelog says what users gain.
So someone who wrote none of the code tried it as a new user would, with the program of commit d2cb7c9f, and then held it against the outside check's list of 243 promises and the documents of 8e71031c.
That list has the ids of [the audit's](../audit/promise-list.md), more within its sections, and sections 12 to 16 on estimates, large runs, loads, Python, plug-ins and upgrades.

## As a new user

A Clos of 32 hosts, with a job and reads, gave a verdict on three schemes at the first try, in 2.5 s. `compare` then showed what a third of the buffer does.
One task followed from each of the pages on `advise`, sweeps, tuning, faults, causes, real configuration, exports, gates, designs, calibration, plug-ins, the live fabric and the cluster.

| What misled | Mended |
|---|---|
| The tutorial says to work in any folder, but eight pages had commands with `scenarios/NAME.toml`, which fail there | They use the shipped names. Two pages that need the checkout say so |
| The tutorial used *scenario* without saying what one is | It says |
| `compare` seemed to write its page only with `--out` | It always does |
| Exit code 0 of `check` read as "kept every promise", but a fluid run gives 0 with three promises unjudged | The table says so |
| `--set 'table={}'` seemed to empty a table, as `[]` does a list | Tables are merged |
| Nothing said that a Clos does not block by default, or where to find a port's number | Both are said |
| The sample outputs of `run starter` and of `advise` had the figures of 8e71031c | They were renewed. No test compares them |

## The promises

| In today's documents | Promises |
|---|--:|
| As strong as at 8e71031c. Four of them are partly stated only on the audit's page | 219 |
| A part had vanished, and is back | 13 |
| Weaker, and the changelog gives the gain: P6.13, P6.38, P12.3 to P12.5, P12.9 and P16.4 | 7 |
| Weaker, and the changelog did not give the gain | 4 |
| New, as section 17 of the audit's list | 22 |

Nine of the 13 were tried and hold. The other four were put back without a trial: a slow process is waited for (P4.6), an absent disk frees files after 10 minutes (P6.9), a broken machine cannot use up a run's tries (P6.17),
and a kill by the kernel is no crash (P6.39). The code has the second and the fourth, and the outside check covers all four ids.

These are the four that needed a sentence in the changelog:

- **P16.2 and P16.8.** No setting gives the earlier random numbers of ECN. The `scenario.toml` of a run of 8e71031c gave its digest again under `hpcc`, and not under `dcqcn`, and a capture of that run was refused.
  The gain is that [a switch's ports no longer depend on each other's order](1000-a-switch-whose-ports-catch-up.md), which the faster core needs.
- **P16.6.** An unfinished run of 8e71031c begins again with `run --resume DIR`. Repeating its command with `--resume` exits with 2 for "other inputs", and names that remedy.
- **P4.20.** `describe` is "usually within a factor of two", where the manual gave the range on the runs to which it was fitted. On seven shipped scenarios its messages were within 0.9%, and its memory 0.82 to 1.16 times the peak.
  Its time fitted six. `trimming` took 2.2 CPU seconds for "under 1 s", at a load of 175.

## The trials

Small trials on one machine touched 130 promises, 66 of them only in part. They were single tries without load, and are no substitute for the audit. Apart from the above, none contradicted the manual.
A run of 3,000 iterations once took 41 s to stop after Ctrl-C, under `nice` at that load. Without `nice`, two stops took 3.5 and 5.9 s, against 3.8 and 5.1 s for 8e71031c, with about 2 CPU seconds each.

Two wordings of the program are at odds with themselves, though neither is a wrong answer. At full coverage `check` says of each promise that it was "judged on all the traffic", and then that the run "had too few packets to show them all".
And the table of requirements in `report` gives an estimate as "17 GB/s; sampled", without the `~` that the other tables have.

Nothing from outside checks P3.14 (a failed invariant), P6.41 (a rolling upgrade), P8.17 (the library's manners), P11.6 (what a submitted scenario can read) or P15.4 (Ctrl-C in Python), which the project's own tests are left to hold.
P13.5 and P16.10 are figures of the benchmarks.
