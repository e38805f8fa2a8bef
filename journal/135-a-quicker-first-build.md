# A quicker first build, four crates for the report, and a library without the command

## The problem

At 578639dc the first build took 23.6 CPU-minutes and 230 s on 32 cores. `report` had 26,000 lines in one code unit, and every crate above it waited for it.
The link-time optimiser then compiled the whole program again. The goal is at most 20 CPU-minutes and 3 minutes, and the aim is 10 and 1.5.

## Splitting `report`

It became `measure`, `explain`, `verdict` and `report`. Only four imports pointed upwards, so the split moved files and changed no logic.

- The types of a diagnosis moved down into `explain`, which makes them.
- `Comparison` is data in `verdict`, and `report` has functions that lay it out.
- The library's manual promises `verdict().text()`. A trait in `report` would have needed an import in users' programs, so the verdict keeps its own plain text, and an explanation its sentences.
  The helpers that wrap text are therefore in `measure`, where they fit least.

## Where the time went

A wrapper timed each `rustc` after the split, on a busy machine. The whole build took 21.4 CPU-minutes.

| Unit | CPU-seconds |
|---|--:|
| The command, with thin LTO | 383 |
| `engine`, of whose code nearly half encodes and decodes nodes | 82 |
| `scenario`, `explain`, `cluster`, `model` | 58, 50, 48, 45 |
| `fuzz` and `browser`, which only tests use, without their libraries | 42 |
| `measure`, `records`, `report`, `study`, `verdict` | 33, 27, 25, 22, 15 |

## Options

Each was built once from nothing. The load varied between 18 and 40, so CPU times of different rows differ by about a tenth for that reason alone.

| Option | CPU-minutes | Instructions for `victim` on one thread |
|---|--:|--:|
| Thin LTO, one code unit | 21.4 | 16,805 M |
| **No LTO, and without the tests' crates** | 16.4 | not counted |
| The same with four code units, and `scenario`, `verdict` and `report` built for size | over 15.6, with some libraries already built | 17,365 M |

The third row gained nothing. Four code units made `cluster` and `explain` take 30 to 45% more CPU time, and smaller code saved `scenario` a quarter and cost the report's loops their inlining.
So only the two crates that are built last are built in pieces.

[Journal 049](049-the-first-build.md) kept LTO because it saved 2% of the instructions. Counting by function showed where that came from. Two small functions of the model, `Switch::next_timer` and `Context::move_to`,
were no longer inlined into the engine, and now have `#[inline]`. The rest was in the report, and in checkpoints, which valgrind's slowness makes far more frequent than they are.

The engine also compiled the encoder of a node twice, once for each of postcard's two kinds of output. It now uses one for each type. That change was not timed alone.

Valgrind could not run the program at all: rustix asked the kernel for the address of the vDSO, which valgrind unmaps. Its feature `use-libc-auxv` asks the C library instead.

## The library

The library and the command are still one package, and features separate them. A package of its own would have changed the path in every user's manifest, for the same gain.
Without the features the library needs 171 packages, and with them 323. One file holds all that the library asks of a cluster, and `scripts/test` lints the library without it.

## Measured

These are three builds of each commit in turn, on 32 idle cores of an AMD EPYC, each followed by two runs of `kestrel-pinned --profile ideal`. The digests were equal.

| Commit | Build, seconds | Build, CPU-minutes | The pinned benchmark, seconds | Its report, CPU-seconds |
|---|---|---|---|---|
| 578639dc | 230 (225 to 240) | 23.6 (23.1 to 24.9) | 10.7 (9.3 to 12.4) | 2.1 to 2.2 |
| 263c4ae1, with the split and no LTO | 138 (135 to 144) | 20.9 (20.3 to 21.3) | 9.4 (8.5 to 11.5) | 2.0 to 2.1 |

I had expected the 16.4 minutes of the table above. Thirty-two compilers at once share cores and caches, so the same work counts as more CPU time than with fourteen.
The report took 0.37 s against 0.34 s of wall time.

Commit 0c141ec3 adds the new rules for causes and deadlocks and the new cluster. Each commit was built once, and each command was then timed three times in turn.

| Commit | Build | `kestrel-pinned --profile ideal` | Kestrel without a queue limit | `starter` |
|---|---|---|---|---|
| 578639dc | 237 s, 25.3 CPU-minutes | 9.1 s (8.7 to 10.8) | 15.6 s (15.5 to 17.6) | 0.17 s (0.15 to 0.18) |
| 0c141ec3 | 130 s, 20.9 CPU-minutes | 8.8 s (8.6 to 12.1) | 15.0 s (14.8 to 17.1) | 0.66 s (0.65 to 0.70) |

`starter` is slower because it now finds its causes by reruns. The build misses the goal of 20 CPU-minutes by 0.9.

After a change to one constant of `dctcp`, the model's conformance test took 12 s on two cores, and `cargo run -- run starter` 60 s more. That was one try at a load of 120, with the upper crates at `opt-level = 1`.
The goal is a minute for both, and every crate above the model is still compiled again.

## Not tried

- Encoding nodes in a crate that is built for size. It should save about 40 CPU-seconds, and would slow checkpoints.
- Keeping a copy of plotly's script in place of its crate, which would save about 25 CPU-seconds and add megabytes of other people's code to the repository.
- Sharing the instances of sorts and of rayon, which are a quarter to a third of the code of `measure`, `explain` and `records`. Measuring in one pass will replace most of them.
