# A library, and one scheduler for its runs

## The problem

An outside review wrote the smallest program that compares two schemes. It took 16 lines, five of our crates, an `AtomicBool` and a temporary
folder, and the scenario had to be a file. The logic that makes a verdict trustworthy was in the binary, where no program could call it: which earlier
runs may share a verdict, when a run refuses its scenario, and how a folder is resumed. Schemes and seeds were also turned into runs in three places:
`run`, `run --cluster`, and the runner of sweeps and searches. Only the first could use processes or set the checkpoint interval.

We knew of three more callers to come: a Python module, a search that gives advice, and a number of seeds that is chosen during the comparison.

## The API

The change is "cli: the package is a library, the command is its client, and one scheduler starts every local run" (fae27a9).
The alternatives in this section were weighed on paper, and not built.

**One `Options` for every kind of request.** A builder for each request (`Comparison::new(scenario).seeds(3).run()`) reads a little better. But seeds, threads,
folder, cluster, progress and cancellation are the same for a comparison, a sweep and a search, so each builder would repeat a dozen methods, and a Python
layer would translate its keywords once for each. The fields of `Options` are private, so a new way to choose seeds is a new method and breaks no caller.

**A strict call, and lenient steps.** After Ctrl-C the command reports on the runs that finished, and exits with 3. A program has no exit code to overlook: if
`compare` returned `Ok` after a cancellation, it would read a verdict on two seeds of twenty without noticing. So `Scenario::compare` and `Sweep::run` fail if they
are cancelled. The command takes the steps `ComparisonPlan::new`, `simulate` and `judge` itself. It needed those in any case, because it does something between each two:
it prints warnings and installs its signal handlers before the runs, and tells jemalloc to release memory after them. With the steps public, the library needs no hooks.

**Results own their temporary folder.** Tables can be larger than memory, so they stay on disk and are read on demand. The folder must then outlive the call.
Each `RunResult` holds a counted reference to it, so a run can be handed to Python alone, and the last one to be dropped removes the folder.
A process that is killed leaves it behind, under the prefix `fabric-bench-`.

**A token, and a stop flag for each call.** The obvious design passes the caller's `AtomicBool` down to the engine. But the scheduler sets that flag when one run
fails, to stop the others. A failure would then look like a cancellation, and would stop every other call that shared the flag, such as the parallel trials of an optimiser.
So a `CancellationToken` gives each call a flag of its own, and sets them all. That takes a lock, which a signal handler must not do, so the command has one more thread, which waits for Ctrl-C.

**Errors are sorted by what the caller can do**, and carry the command's messages. The command maps five variants to two exit codes. The cost is that a message
may name a flag, such as `--resume`, to someone who called a method. Methods are therefore named after the flags.

## One scheduler

The simplest way to have one path would be to make `run` a sweep that varies nothing. That path exists, so we could measure it. Each of a sweep's jobs is complete in itself,
so that it can be sent to a cluster, and it parses its own copy of the scenario. Each is also measured as it ends, and a comparison's report would read the tables again.

We made the cut lower down instead. `study/scheduler.rs` decides when a run starts, its threads or processes and its checkpoints, and it reports progress and stops. It takes two kinds of task.
A comparison's runs share one loaded scenario and leave folders named by scheme and seed. A sweep's jobs are stored by key. For a cluster, the comparison's list of planned runs becomes one batch,
and the folders that are fetched are judged by the same code as local ones. As a result, the library's sweeps and searches can use processes too.

The machine was shared, with a load of 40 to 65 on 32 cores, so the release builds of each row ran at the same time, each with `--threads 2`. The flow file has 500,000 messages of 1 kB
between 64 hosts, under two schemes on four seeds. The pinned benchmark kept its digests, and its printed output differed only in the wall times.

| Work | | `run` before | `run` after | as a sweep |
|---|---|--:|--:|--:|
| Flow file, three times | CPU seconds | 22.8, 19.3, 21.3 | 22.4, 20.6, 21.6 | 25.0, 22.4, 24.6 |
| | wall seconds | 19.5, 14.8, 15.6 | 18.9, 15.8, 15.7 | 19.0, 15.5, 15.1 |
| | peak memory, MiB | 432, 424, 433 | 414, 420, 424 | 655, 610, 627 |
| Pinned benchmark, twice | CPU seconds | 133.1, 149.2 | 135.4, 144.4 | not run |
| | peak memory, MiB | 392, 387 | 389, 382 | not run |

Before and after differ by -3% to +7% in CPU time, in both directions, which on this machine we cannot tell from noise. The sweep took 9% to 14% more CPU time than `run` and half as much
memory again, without making the comparison's report. Its wall time was no longer. So the second kind of task saves less time than we had expected, and mostly saves memory.

## What it costs elsewhere

- All runs of a batch report through one lock, so that a callback sees them in order. The engine offers its progress at every barrier, so the scheduler passes it on only in steps of 0.1%.
- A program that depends on the package also compiles the command's dependencies, such as clap and jemalloc, although it does not use that allocator.
- The library does not configure rayon's global pool, but reading inputs and measuring a sweep's runs do use it, so `Options::threads` does not bound those.
- The verdict, the metrics and the rows are the types of the crates below, exported again. Renaming one of their fields now changes the public API.
- `validate` still has a loop of its own, because its runs are reference cases and not the schemes and seeds of one scenario.
