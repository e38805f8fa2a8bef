# The first ten minutes: what a newcomer tripped on

We tried `18da9a2` as a newcomer who knows ns-3 would, before reading any of its code: a fresh clone, an ordinary user, two cores.
From the documents alone we modelled a rail-optimised 400G fabric, replayed a flow file in HPCC's format and CSVs of our own,
added a delay-based scheme, and ran a sweep on a local cluster. All four worked in the end. Other work kept the machine's
load average at 60 to 160 on 32 cores, so trust the CPU times and not the wall times.

| Step | Wall | CPU |
|---|---|---|
| The README's first command: a release build, and Kestrel | 20 min | 31 min |
| The second, which passed: 31 min to build the tests, and 14 to run them | 54 min | 63 min |
| The first run of a 256-host fabric | 1.8 s | 3.2 s |
| `cluster up`, and a sweep of 16 runs there | 3 s | |
| A new scheme: `cargo check -p fabric-model`, from nothing | 29 s | |
| ...a development build, on four cores | 11 min | 32 min |
| ...and then `cargo test conformance`, as the page said | given up after 16 min | over 21 min |
| ...or the two commands that it gives now, for one crate each | 8 min | 11 min |

So nearly all of the first ten minutes, and more, went in building. [The build has an entry of its own](049-the-first-build.md).
After the cures, all 239 tests of the command passed for that user on two cores, in 11 minutes (8 of CPU). Four for Slurm, and the chaos test's cuts, said that they were skipped.

## Stumbles and cures

| Stumble | Cure |
|---|---|
| HPCC's flow files start at 2 s. Plots over time were empty, with a sliver at the right, and senders "backed off at 2 s" in a run that lasted "2 s" | Plots and the film begin at the first message or fault, if over half the run is before it. Moments from 1 s on are given to the microsecond |
| Nothing showed the fabric short of running it. Is it 2:1? Which ids are the spines? | `describe` |
| `spines`, `oversubscription`, `fat-tree`, `mtu`, `--vary buffer=…` and `DCQCN` each got only a list, of up to 24 names | Six kinds of word are translated, a key of another table is found there, and case is ignored in the search |
| `timely` "comes closest" with reads of 7.23 ms against a limit of 1.8, ahead of `dcqcn` with 1.86 | See below |
| With `--flows`, every scheme failed a requirement about the collective that had been replaced | A note says so, with the flag that lifts it |
| "These results are not saved" read as if they were lost | It says that they are on disk |
| An interval read "+-0%" | Mended |
| `export` of a folder of runs, `check` of a scenario, a used `--out` and a missing cluster got no remedy, or only the system's error | Each names what to give |
| `--cluster c` for `c/cluster.toml` was refused, and `cluster up` did not mention its pages | The folder will do, and it prints the address |
| No page said how to model rails, or that NVLink, adaptive routing and trimming are left out | [A walk-through](../docs/first-steps.md), and a longer list in [the model](../docs/model.md#not-modelled) |
| The scheme's page never showed `on_ack`'s arguments. Its example, once saved as a file, would lack a comment that the lints want. Its test command built every crate | All three mended |
| The cluster's page used one folder for two clusters. The verdict's explained a run that it had not made | Mended, and now tested |
| `scripts/test` found a missing C compiler only after setting up Python and downloading crates. It never looked for `make` or at Rust's version, and without Rust said "rustup: not found" | It checks all first, and has `--help` |
| `scripts/audit --help` built the program first | It does not |
| `--version` said `0.1.0`, though a cluster refuses other builds | It gives the commit and the build |

Left alone: `"400G"` and `"64M"` are refused, with a message that lists the units. The second is ambiguous, and the first costs one try.

## A poor scheme can still come first

[Journal 028](028-reviewing-the-verdict.md) left this, because the first sentence gives the bad figure. But that sentence also said "comes closest", which was
untrue. The starter scenario shows it:

```sh
fabric-bench run starter --scheme dcqcn,timely --seeds 5 --set 'requirements.paused_share=under 5%' --set 'requirements.read_p99=under 1.8ms'
```

`timely` misses one requirement by 4.0 times. `dcqcn` misses two, by 1.03 and 2.5 times. Ranking by the product of the misses would put `dcqcn` first, but then a scheme
that meets nothing could beat one that meets all but one, and a requirement would no longer be a line to cross. Neither rule is right for everyone, so the
ranking stays. When the two disagree, the verdict now says that the leader "meets the most", and is "further off overall" than the rivals that it names.
[The Kestrel study](../docs/kestrel.md) was not run again, so its quoted verdicts have the old words.

## The commit in `--version`

The usual build script watches `.git/HEAD`. Then every commit, even to a document, compiles and links the program again. Ours watches the sources instead, so it runs
only when the program would be rebuilt anyway. The cost: the commit that it names is the one at which the sources last changed, which may not be the newest. A tarball
gets no commit, and still has the build's hash.

## Testing the documents

`cargo test -p fabric-bench --test cli documents` reads the Markdown itself, so there is no second copy to go stale.

- Commands are run by a shell, in a folder for each page, with a lighter load on Kestrel's fabric. A block is run unless it is marked `no_run`, so a new one is tested by default.
- The others, and those of our scripts, are held against `--help`. That finds an unknown flag or a bad value, but not a missing argument.
- TOML is given to `describe`. Links, anchors and three indexes are checked.

It took 67 s of CPU, of which 25 were the three runs in `faults.md`. Those are now `no_run`, and it takes 17 s on two cores. A wrong flag, script flag, key and anchor, and a journal entry
left out of the index, were each put in on purpose, and each was caught.
