# Refusing a run that cannot fit, and new estimates

With [the limits lifted](192-real-clusters.md), a valid run can need more memory than the machine has, and a failed allocation aborts the program.

## The check

`engine/memory.rs` estimates a run's peak from its census, before anything is built. `describe` shows the same figure. A run whose estimate exceeds the limit is refused. Otherwise it reserves that much, and waits while
the other runs of its process hold too much. Refusing a comparison whose runs do not fit together would be simpler, but they can take turns.

An estimate can be too high, so `FABRIC_BENCH_MEMORY` replaces the limit. The limit of a cgroup comes from the crate `sysinfo`, with only its `system` feature.

## Errors

The runs had one thread, on a machine with three to five times more work than cores, and with the upper crates less optimised than in a release. Both make CPU time too long. So the costs of time were set to give about
three quarters of these figures: 70 ns for a data transmission, 110 ns for an ACK's, 6 µs for a message, 10 µs for a QP and 4 µs for a port. The estimated times below are worked out from those costs.

| Run | CPU seconds | Estimate | Peak, MB | Estimate |
|---|--:|--:|--:|--:|
| `starter` | 0.9 | under 1 | 123 | 100 |
| `kestrel-real`, dcqcn | 27 | 22 | 371 | 500 |
| `kestrel-real`, hpcc | 57 | 40 | 362 | 500 |
| `kestrel-split` | 42 | 37 | 1,085 | 1,200 |
| `kestrel-pinned`, dcqcn | 42 | 33 | 408 | 500 |
| `llama-slice` | 113 | 112 | 1,388 | 1,500 |
| `moe-slice` | 250 | 165 | 356 | 180 |
| All-reduces of 128 ranks | 27 | 23 | 1,041 | 1,100 |
| All-reduces of 32 ranks, trimmed | 18 | 10 | 348 | 380 |
| The same, sprayed | 22 | 12 | 408 | 440 |
| One read on 131,072 hosts | 4.1 | 3.1 | 1,071 | 1,500 |
| The same, fluid | 4.6 | | 785 | 810 |
| `llama-70b`, fluid | 130 | | 1,246 | 240 |

The memory's costs were set before these runs. The last row showed that rows of `operations` were missing, and they now count 200 bytes each. The costs of time were fitted to these same runs.

The time on all cores was not checked, and nor was the memory of a sampled run. `describe` gives the packet engine's time whichever engine is set.

One later run was not used for fitting. `planes-131k` with its ranks packed took 73 CPU-seconds and 5.4 GB in a dev build, against estimates of 50 s and 22 GB. The estimate takes a sprayed load to reach every switch,
but this one stays on its leaves. A machine with 16 GB would refuse it wrongly.
