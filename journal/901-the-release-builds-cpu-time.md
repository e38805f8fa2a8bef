# The release build takes 24.5 CPU-minutes, and misses the goal of 15

## Where the time goes

A wrapper timed each `rustc` on 32 idle cores. They took 1,323 of the build's 1,470 CPU-seconds, and the rest is mostly C.
Our own crates took about 930: `cluster` 165, `engine` 128, `scenario` 88, `model` 75, `explain` 71, `measure` 67, the command over 61, `records` 50, `study` 48, `fluid` 38 and `sampled` 32.
The largest libraries were `wasmi` with 31, `parquet` with 27 and `rustls` with 11. So dropping a dependency gains little, and I dropped none.

By the size of their symbols, serde is 36% of `engine`, 39% of `fluid` and 21% of `cluster`. Sorts are 3 to 19% of each large crate.

## Options

All were compiled once, at the same time, which makes each about a quarter slower than in the build. The figures are user CPU-seconds, and today's choice is bold.

| Crate | Options |
|---|---|
| `cluster` for size | 218 in 8 code units, 187 in 4, **124 in 1**, and 173 in 8 with `lto = "off"` |
| `cluster` in 8 units | 195 at `z`, 242 at 1, and 47 at 0 |
| `scenario` | 107 at 3, 106 at 2, 87 at 1, **67 at `s`**, and 17 at 0 |
| `explain` | **99 at 3**, 88 at 2, and 56 at `s` |
| `study` | **60 at `s`**, 57 at `z`, and 74 at 1 |

`explain` stays at 3, because every verdict waits for its loops over rows. Servers would be slow at 0. Nine small libraries joined the lists of those that are built for size or not optimised.

## Measured

Each was built once, in turn on one machine, and then run three times. The digests were equal.

| | Build, seconds | Build, CPU-minutes | `kestrel-pinned --profile ideal`, seconds | `describe kestrel`, seconds |
|---|--:|--:|---|---|
| Before | 167 | 27.0 | 11.7 (11.6 to 15.7) | 0.08 to 0.10 |
| After | 180 | 24.5 | 11.3 (11.3 to 13.6) | 0.07 to 0.09 |

On another machine of that kind the first row took 24.5 CPU-minutes, so machines differ by as much as this gain. On 32 cores the build now ends 13 s later, because `cluster` is one unit.
Reading large traces, which `scenario` does, was not timed.

Settings cannot reach 15 CPU-minutes without slowing runs or servers. That needs less code. The first candidate is the encoders of checkpoints, as in [journal 135](135-a-quicker-first-build.md).
