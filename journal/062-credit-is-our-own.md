# `credit` is our own, and the study that recommended it is withdrawn

## The problem

Our descriptions said that `credit` follows Ultra Ethernet's RCCC, and the Kestrel study recommended it. A reader could take that as a reason to buy
NICs with RCCC. But we had [turned off its speculation](006-credit-and-delay.md) because that was better on a lossless fabric, and we cap its bytes in flight.
An outside review compared it with the consortium's simulator, and found that with speculation it loses to `nscc`.

We checked that on Kestrel, with default parameters and seeds 1 to 5. Each figure is the worst seed's.

| | Place of 13 | Read p99 | Slowest job's bus bandwidth | Worst port paused | Reads without a pause |
|---|---|---|---|---|---|
| `credit` | 1 | 24.4 ms | 2.02 GB/s | 0 | 80 of 80 |
| `nscc` | 3 | 26.1 ms | 1.74 GB/s | 94.7% | 2 of 80 |
| `credit` with `speculative_bdps = 1.5` | 8 | 29.8 ms | 1.47 GB/s | 97.5% | 0 of 80 |

With speculation its read p99 is over `nscc`'s on four seeds of the five. So its lead depends on the rule that is ours.
Our one check against RCCC had been the time at which a large incast ends. Every scheme that keeps
the last link full passes that, so it could not have shown the difference.

## The scheme

| Option | Why, or why not |
|---|---|
| Make RCCC's speculation the default | It would still not be RCCC: [its page](../docs/schemes/credit.md#how-it-differs-from-rccc) lists six more differences in its rules. It would also change every stored result of `credit` |
| Rename it | Scripts depend on the name |
| **Keep it, and say everywhere that it is ours** | It does show what grants could achieve on a lossless fabric. A faithful RCCC should be a scheme of its own |

We read the other descriptions for the same fault. `dcqcn` was "as NVIDIA's NICs run it", though we have only NVIDIA's description and no NIC. `nscc` was
"Ultra Ethernet's NSCC", though it is only the window law. The verdict said nothing of where `dctcp`, `timely` and `swift` depart from their papers. All now do.

## The study

Three things under the study changed at once: what `credit` is, the definitions of time paused and bus bandwidth, and `powertcp`. The old definition gave
`nscc` 0.615% of time paused, a pass. Its worst port is paused for 94.7% of its time in use, a failure. The tuning aimed at the old figures too.

| Option | Cost | |
|---|---|---|
| Make the whole study again | About 3,700 runs, which took 12 minutes on 168 cores | We had 10 cores for 25 minutes |
| Keep the tables, under a warning | Nothing | They would still mark as passes what now fails |
| **Run the defaults again on Kestrel, and withdraw the rest** | 65 runs, 22 minutes on 10 threads of a busy machine | Chosen |

The short study is a mode of the same script, so its page is still generated. It keeps its records, so it can be measured again without being simulated
again. The tuned settings, the link failure, the lean fabric and the changes of placement are withdrawn. So is the README's claim that placement matters more than any
scheme: we have no reason to doubt it, but did not measure it again.

The read p99 of every scheme but `powertcp` is the same as in the old table. That of `powertcp` went from 27.9 to 27.8 ms.
