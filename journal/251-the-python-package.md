# The Python package

Only the measurements of this entry were committed.

## Measured

These are medians and ranges of three rounds on 32 idle cores of an AMD EPYC, in seconds, with one seed and the report written. Python's times include starting it.

| Run | The executable | The wheel's command | `fabric_bench.run` |
|---|---|---|---|
| `starter` | 0.65 (0.62 to 0.65) | 0.64 (0.62 to 0.67) | 0.68 (0.66 to 0.69) |
| `kestrel` under `dctcp` | 6.73 (6.49 to 6.88) | not timed | 6.42 (6.29 to 6.84) |

The frame of Kestrel's 787,419 messages took 0.05 s. The wheel has 26 MB.
`pip wheel .` took 253 s and `cargo build --release` 184 s, but they ran side by side, so neither is a figure for the first build.
