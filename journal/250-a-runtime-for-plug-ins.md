# A runtime for plug-ins

Only the measurements of this entry were committed. Its comparison of runtimes is lost.

## Measured

These are medians and ranges of three runs of the whole command, on 32 idle cores of an AMD EPYC. The digests were equal.

| Run | Seconds |
|---|---|
| `kestrel --seeds 1 --scheme dctcp` | 6.73 (6.49 to 6.88) |
| The same under `dctcp.c` | 8.13 (7.85 to 8.53) |
| Compiling `dctcp.c`, and `starter` under it | 0.56 (0.53 to 0.57) |

The ratio is 1.21, and was taken before the packet engine was made faster. The law adds 1.4 s, so the ratio passes 1.5 if the built-in run falls below 2.8 s and the law's cost stays.
The next gains would be to restore only the stack that a law can reach, and then Wasmtime.
