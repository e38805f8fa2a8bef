# The link failure that hurts most

## The problem

The stress test cut the busiest link before the run, and Kestrel's advice passed it. The same advice took 67.5 ms for a read when an uplink failed during one.
There are thousands of links and millions of moments, and a packet is on a link for well under a microsecond.

## The options

A NAK repairs any loss but that of a message's last packets. So the cut is aimed at the last packet of the operation that decides a requirement.

| How the cut is placed | Result |
|---|---|
| Back from the delivery, by the fixed latencies, on the traced ECMP path | It misses whenever the last hop has a queue. On 256 hosts, candidates with a timeout of 67 ms passed by luck, and the search was stopped without an answer after 621 runs |
| At the last sample of a queue into the receiver's leaf | It finds the 68 ms read on 512 hosts, but only if such a queue exists. Kept as a second cut |
| **At the time that the switch recorded for the QP's last packet** | Chosen. On Kestrel it finds a read of 67.7 ms, and a bus bandwidth of 0.039 GB/s, which is NCCL's timeout of 4.3 s |

Switches record paths only in runs with faults, so the survey is the same run with a fault long after its end. That costs the stress test one more round.
Under spraying the last packet's link is unknown. So `--survive link` offers spraying only with an early loss probe, and a note states the limit.

## Surviving

A trial's result on a seed is its worst over the cuts, so the driver and the confirmation are unchanged. At first a candidate that failed without a cut kept its small miss.
It then seemed closer than one that failed only with a cut, and the search built on the wrong parent. It now counts as missing everything.

A short timeout alone does not do on Kestrel: 1.05 ms resends during incasts, and reads take 7.09 ms without any fault. With probes, 262 µs leaves them at 5.48 ms.

A search with `--survive link` has ended only on the small fabrics of the tests. On 512 hosts it was stopped in its third round, with loss probes among its candidates.
