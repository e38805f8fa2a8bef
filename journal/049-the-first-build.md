# The first build: thin LTO, and little effort for cold crates

## The problem

On two cores, the README's first command [spent its first ten minutes compiling](045-the-first-ten-minutes.md). We had turned on fat LTO and one code unit for every crate, without asking what they cost.

Timing each `rustc` showed where it went. The packet loop's two crates were 11% of the compiler's time. The cluster alone was 12%, and `plotly`, of which we use only the script, 3%.

## Options

Each was built once from nothing on two cores of its own, all six at the same time on one 32-core virtual machine. *Cold* crates are those that handle no packets or rows.

| LTO | Cold crates' `opt-level` | Build, seconds | Instructions, `dcqcn` and `hpcc`, millions |
|---|---|---|---|
| fat, as before | 3 | 674 | 3,364 and 3,464 |
| thin, with 16 code units outside the packet loop | 3 | 596 | |
| off | 3 | 538 | |
| **thin** | **0 or 1** | **492** | **3,391 and 3,471** |
| off | 0 or 1 | 430 | |
| off | 0 or `s` | 420 | 3,444 and 3,523 |

Instructions are valgrind's, for a whole command of 4.3 million transmissions on one thread. They are of later commits than the build times, with `s` for 1 and a slightly shorter list of cold crates.
The last row also has one more function marked to be inlined.

I first chose no LTO, because Kestrel's times could not tell the six apart: each took 7.4 to 8.5 s in its quietest round, and up to 15 s in others. Seven alternating runs of fat against none did no better, on a noisy day:
8.8 to 17.4 s against 8.1 to 16.9. Only the count of instructions showed its cost, about 2%, and [time follows that count](038-fewer-instructions.md).

## The choice

**Thin LTO.** It is within 1% of fat, and saves three minutes. No LTO would save one more, once, and cost 2% of every run after that. The time to a verdict is our number.

At `f89c7e2` an ordinary user's first command, on two cores of an otherwise idle machine, took 8 min 19 s: 7 min 21 s to fetch and build, and 57 s for Kestrel.
On all 32 cores that binary took 9.2 to 11.2 s in six runs, with 236 to 252 s of CPU. Fat LTO had taken 231 to 254 s of CPU an hour before. The host was noisy both times, and the [benchmarks](../docs/benchmarks.md) were not repeated.

At commit 67b97388, with the crates already fetched, `cargo build --release` in a fresh clone took 21 min 26 s of CPU time. It was held to two cores of a machine whose load was between 40 and 750, and took 17 min 27 s there.
Two free cores cannot take under half of that CPU time, which is the README's 11 minutes. The README's run of Kestrel then took 110 s of CPU time.

## What it costs

- Servers, live nodes and the command's own code are built for size, and a few libraries are not optimised at all. The cluster's and the live fabric's published rates are from before.
- A list of crates in `Cargo.toml`. It names the cold ones, so a crate that is forgotten is only slow to build, and never slow to run.

Leaving the cluster out by a Cargo feature would save more. But then the README's binary could not do what the documents show.
