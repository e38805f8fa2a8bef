# 1031: A host's packets and QPs are prefetched in batches

## The problem

On `hall-rings`, a fifth of the hosts' loop was spent on the prefetch instruction itself, and another third on lines that had not been prefetched.

- A prefetch seems not to retire until its address is translated. In a small C program with 300 instructions for each random line of 512 MB, a line cost 65 ns when prefetched alone, and 18 to 29 ns in batches of 4 to 64.
  Adjacent lines cost 13 to 23 ns. The machine is virtual, was very busy and has no counters, so the page walk is an inference.
- A host's first packets were prefetched before its inbox was sorted. With two ports, those were often not the first to be handled.
- Only four waiting QPs and one paced QP were prefetched before a host ran, and never their scoreboards or sprayers.

## The design

The scheduler sorts a host's inbox five hosts before it runs. It then loads up to 127 due packets in four steps: the packets, their QPs, the QPs' options, and what those point to.
Sixteen waiting QPs of each port, and the paced ones among the top fifteen timers, are loaded in three steps. The event loop prefetches only if an inbox or a port's queue is longer than that.

Besides, a port prefetches the inbox six entries beyond the one that it writes, and a receiver with many QPs prefetches the slot after a QP's own, where a collision would have put it.

## Measured

These are CPU nanoseconds for each transmission in the hosts and the scheduler together, by `perf`. The builds of a column shared one core of a machine with a load of 300 to 700, and ran once.
Three runs of one build differed by up to 9 ns. The hall's runs were stopped after 90 to 400 µs, and `hall-quiet` after 20 ms.

| Try | `rings`, DCQCN | `rings`, HPCC | `gradients`, sprayed | `gradients`, trimmed | `quiet` | Kestrel |
|---|--:|--:|--:|--:|--:|--:|
| Before | 93 | 103 | 147 | 200 | 61 | 81 |
| Batches of 64, and 16 QPs (chosen) | 91 | 101 | 135 | 183 | 61 | 82 |
| Batches of 32, and 8 QPs | 94 | 109 | 150 | 195 | 61 | 84 |

The chosen sizes also took 6.5, 19.8, 4.9, 3.8, 1.2 and 1.5 ns for later batches. That build batched the switches too, and nearly all of this should be theirs.

The two further prefetches were measured together, over the switches, hosts and scheduler. They took `rings` from 226 to 215 ns, `gradients` under DCQCN from 261 to 249, and `kestrel-pinned` from 229 to 223. Kestrel went from 134 to 139.

These tries were dropped.

- **Batches of 16 in the loop, with the old look-ahead** changed the packet loop by −2% to +4%. Without sorting early and loading the QPs, the misses only moved.
- **The same batches in the switches' old loop** gained nothing on the hall, and took Kestrel's switches from 69 to 83 ns.
- **Prefetching the ends of all the peers' inboxes** before a switch runs was tried only together with the two further prefetches, and seemed to add nothing to them.

I had expected the C program's factor of three. But with all cores busy, a batch still waits for memory: a switch's prefetches fell only from 30% of its loop to 13%, and its first read of a packet rose to 9%.
