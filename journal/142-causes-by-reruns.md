# Causes by reruns

## The problem

A cause was guessed from one run's records. The records show what held a transfer up, and not what would have happened without it.
A scheme that backs off after a collision leaves only idle links to see, and a fault can hold up the messages at a percentile without moving it.
Each wrong guess had been patched. That left 6,439 lines, about twenty tuned thresholds, three private simulators, and a module that overruled them from other schemes' runs.
Two known issues had no fix left to try, and a third bug named pauses where collisions alone missed the limit.

## The rule

The records now give only measured waits and bounds. A cause is named only if a bound proves it or a rerun shows it. [The manual](../docs/causes.md#reruns) has the steps.
The rule is a pure function of the reruns that have been done, and it asks for the next one that it needs. So `run`, `explain --causes` and `report` share it,
and `report` repeats their causes from `reruns.json` without simulating.

| | Before | When first built |
|---|--:|--:|
| Lines in `explain/attribution` | 6,439 | 4,875 |
| Lines that hold the result and choose the cause | 285 | 707 |
| Lines that do reruns | 0 | 343 |

What remains of `attribution` measures waits and works out bounds. Its constants limit the size of samples, with two exceptions.
A sample stands for a percentile if it is within a factor of 1.25 of it. And a host of a flow file is a late sender if it starts ten times as late as two thirds of the others.
The second decides whether a rerun without that lateness is tried, and whether a bound on a late start is called `straggler` or `late_start`.

## Options

| Question | Option | What we found |
|---|---|---|
| Where a change is made | In the scenario, as `--set` would | Not built. Removing a load moves the hosts that are drawn for the others |
| | In the built experiment | Chosen. A removed load becomes one that sends nothing, because a load's position seeds its random numbers |
| What replaces the scheme | An ideal scheme | Not built. We have none, and writing one would be a fourth private simulator |
| | Two real schemes that fail in opposite ways | Chosen. `pfc-only` never idles, and `hpcc-pint` or `credit` keeps queues short |
| How collisions are removed | Merging parallel paths into one fat link | Not built. It changes buffers and ECN thresholds too |
| | A least congested path for each packet | Chosen. `hpcc` cannot do that, so `hpcc-pint` stands in, with a control. Without the stand-in, `hpcc` was given `other_traffic` first on the known issue's scenario |
| Which further causes are named | Each suspect put back alone into the clean rerun | It missed collisions between jobs. With the other jobs gone nothing collides, and with spraying the other jobs do no harm, so neither was named |
| | Suspects put back one after another | Chosen. It takes as many reruns, and curing the named causes is then enough |
| Pauses or other traffic | Only the rerun with unlimited buffers names `pauses` | 6 of 19 planted cases were given `other_traffic`. Without pauses, the incast fills the shared uplinks instead |
| | The rerun without other loads is named by what the load waited for | Chosen. All 36 are named |
| Line rate or the rest | Name the larger part | It named `compute` for a job that computes for 6 ms of the 6.2 ms allowed, and `latency` at 51% against slow scale-up links |
| | Name a part only if a rerun closes the gap or it misses by itself | Chosen. Its price is that a narrow miss by a load that mostly waits for round trips is given `line_rate` |
| What is kept of a rerun | A run folder | Not built. Every reader would have to tell it from the user's runs |
| | Its figures, in the run's folder, under the run's digest | Chosen. It is a few kilobytes |

We expected the rerun with unlimited buffers to prove every planted pause, and it did not. We also made a removed load an empty background load, and then an empty list of reads. The engine's estimate of
the work panicked on both, which the tests of drawn scenarios found.

## Planted causes

These are the campaigns in `crates/cli/tests/cli/causes`, before and after, on the same seeds. The model changed in between, so a few cases differ.
"Confirmed" means that another cause was named, and that the test's own run without it closed most of the gap.

| Campaign | | Right | Confirmed | Unknown | Wrong |
|---|---|--:|--:|--:|--:|
| Nine causes, seeds 0 to 359 | before | 277 | 3 | 0 | 0 |
| | now | 273 | 6 | 0 | 0 |
| The same under adaptive routing, 0 to 89 | before | 64 | 1 | 0 | 0 |
| | now | 64 | 1 | 0 | 0 |
| Jobs, 0 to 95 | before | 317 | 0 | 4 | 0 |
| | now | 333 | 0 | 0 | 0 |

Five of the six confirmed answers name the scheme where long cables were planted. The campaign now also confirms `path_collisions`, by a run with adaptive routing.
Seed 31,878 needs that: its plant is a slow tier, adaptive routing closes 59% of its gap, and both causes are named.

The old rule was tuned on such plants, which harm a figure at least twofold. So we also drew the two kinds of case that it got wrong, and judged each by separate runs of the same build.

| Background traffic with a short fault, 160 scenarios | `fault` named before | Now |
|---|--:|--:|
| The limit is met without the fault | 20 of 29 | 29 of 29 |
| It is not, and the fault is over half of the gap | 25 of 35 | 32 of 38 |
| The fault is less than half of the gap | 6 of 43 | 1 of 40 |

| Two small collectives under ECMP and one scheme, 50 scenarios | Before | Now |
|---|--:|--:|
| Spraying meets the limit, and `pfc-only`, `credit` and `hpcc` do not: `path_collisions` | 22 of 28 | 28 of 28 |
| Both cures meet it: `path_collisions`, and not the scheme | 4 of 8 | 8 of 8 |

Those two tables, and the times below, are from the rule as it was first built. They count the first cause only. We did not read the six and the one of the first table. A rerun that meets the limit goes before a fault that only closes most of the gap, which would explain the six.

## The cost

The campaigns' 455 diagnosed runs needed 2.1 reruns on average. 72 needed none, 199 one, and the most was 12. The reruns of all but two were cheap enough for `run`.

| Command, in the development build on a busy machine | Reruns | CPU seconds |
|---|--:|--:|
| `run starter`, with a limit that both schemes meet | 0 | 0.5 |
| `run starter`, where one scheme misses | 4, of which one could not be simulated | 1.5 |
| `run starter`, with a limit that both miss | 7 | 2.7 |
| `run kestrel` | 0 | 151 |
| `explain --causes` on that, before the change that follows | 17, of which two could not be simulated | 1,293 |

So a small run that misses can take five times as long, and a large one takes no longer. The limit of 20 million transmissions for each run is about five seconds of one core.

Kestrel showed a flaw in the rule. Any rerun that met the limit ended the search. For `dcqcn`'s bus bandwidth that was the one without the other loads, at 11.2 GB/s, so only `pauses` was named.
But a rerun without pauses gives 6.63 GB/s, and one without the reads 6.88, where 9.19 is asked. The jobs collide with each other, and taking eleven of them away had removed that too.
So that rerun now goes on to the putting back, which raised the campaigns' mean from 1.9 reruns to 2.1. Kestrel's `dcqcn` is now given `pauses` and `path_collisions`, for 409 CPU seconds.
If the putting back clears the other loads, only the causes that it finds are named. The test is `collisions_between_jobs_are_named_although_the_rerun_without_other_loads_meets_the_limit`.

## `advise`

A search does no reruns, because trying a change tests it just as well. It weighs each change by the waits, and by what helps against all causes unless a bound names one.
On seven small scenarios it gave the same answers as before: collisions under two schemes, a poor parameter, pauses, too little headroom, a deep queue, and an impossible limit on two planes.
It took 229 runs in all, against 223.

## The testers' leads about causes

| Lead in [133](133-the-testers-leads.md) | Outcome |
|---|---|
| `path_collisions` was named for a share of 21% or 32% where hosts have parallel links | Fixed, as no share names a cause: `parallel_links_from_hosts_to_their_leaf_do_not_make_a_full_uplink_a_collision` |
| The cause was `unknown` with a checkpoint that never ends | A load that never ends is rerun like any other: `a_job_whose_messages_fail_before_they_start_names_the_fault`. The tester's scenario was not kept. In ours, with a crashed storage host, three metrics name `fault` |
| The fault was not named in 57 of 351 misses whose limit is met without it | Fixed, as that rerun is the first that is tried: 29 of 29 above, and `a_short_fault_is_blamed_for_a_percentile_of_background_traffic_only_if_it_moves_it` |
| `advise` was not run after the fixes to the causes of hosts with two links | Neither a wrong answer nor a loss. Causes only order its trials, and every answer is simulated. It was run as above |
