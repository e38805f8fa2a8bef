# The costs behind `describe`, after the new core

[Journal 293](293-estimates-for-three-engines.md) fitted the costs. They were measured again at 077c05f1, which has the new switch and NIC: whole commands on one thread, once each, on cores of their own on a very busy machine.

A transmission of data now counts 65 ns in place of 70, and a message 3.5 µs in place of 6. An ACK stays at 110 ns. The costs were fitted to these same runs, so no row is a held-out test.

| Run | Engine | CPU seconds | Estimate |
|---|---|--:|--:|
| `rails` | packet | 2.2 | 2.1 |
| `experts` | packet | 1.0 | 1.1 |
| `kestrel-real`, dcqcn | packet | 16.7 | 17.2 |
| `kestrel-real`, hpcc | packet | 34.5 | 35.4 |
| `kestrel-pinned` | packet | 34.9 | 26.6 |
| `llama-slice` | packet | 75.5 | 91.1 |
| `moe-slice` | packet | 166.4 | 124.9 |
| `kestrel-lean` | fluid | 4.6 | 2.9 |
| `kestrel-pinned` | fluid | 27.0 | 16.2 |
| `llama-70b` | fluid | 69.1 | 52.6 |

The last four rows ran on a core that spent 11 to 15% of its time in the kernel, against 2% on the other, so they are probably too high. The fluid model's costs were therefore left as they were.
Its joined channels make large runs cheaper, which the estimate does not know. The speed-up on many cores and the budget of windows were not fitted again.
