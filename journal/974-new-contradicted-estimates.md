# New contradicted estimates

After the changes of journals 970 to 973, the campaign ran seeds 970001 to 970400, and 305 seeds from 971001 on. Of those, 660 scenarios had figures, and six had a sure mark that packets contradict.
All six have as many without those changes. Journals [975](975-turns-of-grants.md), [976](976-acks-within-a-step.md), [977](977-units-that-share-a-qp.md) and [978](978-two-cases-under-hpcc.md) have their causes.

| Case | Scenario | The sure estimate | Packets | Since |
|---|---|---|---|---|
| 970372 | A broadcast under `credit`, with 4 QPs | Sampled: a collective of 7.0 ms | 5.0 ms | 8e71031c or before |
| 971087 | Flows of a strict priority beside writes | Both: a slowdown of 15.9 | 2.0 | The same |
| 971212 | Two all-to-alls under DCTCP, with chunks of 16 KiB | Fluid: a collective of 33 ms | 71 to 79 ms | The same |
| 971273 | A small ring under RCCC, on cables of 5 µs | Fluid: a collective of 1.5 ms | 0.85 ms | The same |
| 971260 | Repeated reads under HPCC | Sampled: 29% of the time paused | 13% | Journals 960 and 961 |
| 971275 | A job with experts under HPCC | Both: a peak buffer under 267 kB | 331 to 407 kB | The same |

In the last, the fluid model has no queue, so the interval is only a step's bytes. [Steps of 1 µs](960-steps-under-telemetry.md) have made that five times smaller.
