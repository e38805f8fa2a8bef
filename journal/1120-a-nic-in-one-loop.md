# 1120: A NIC in one loop, with short paths for every scheme

## The problem

Hosts took 40 to 50% of the packet engine's time: 60 to 190 ns for each transmission (tx), against a floor of about 12 ([1032](1032-a-nic-that-sends-in-one-loop.md)). Only DCQCN had a short path.
The goal was twice the time of the prototype's hosts. **It is missed.** Hosts now take 0.57 to 0.82 of the time that they took. On the hall's rings that is 2.5 to 2.9 times the prototype's, and it was 3.5 to 5.2.

## Method

Figures are the CPU time of the hosts' functions and of their prefetching, by `perf`, on one thread. The builds of a row shared one core of a virtual Zen 4, whose other cores had three or four runnable threads each.
So rows cannot be compared, each pair ran once, and differences under 3% are noise. "Before" is b31ad3ba. The later builds have 16 units of code generation, and from the second step on also the new switch.
The hall's slices were stopped after 80 to 700 µs, so opening QPs counts for more than in a whole run.

## The roofline

The prototype's hosts take 86 instructions for each tx of the rings under DCQCN, 161 under HPCC and 133 with spraying. On a smaller fabric ours took 276, 492 and 482, and 810 under trimming with NSCC and REPS, which the prototype lacks.
I set a budget of 700 instructions for an HPCC packet with its ACK, which took about 2,200, and of 100 for a packet of a burst, which took 330.

Memory sets a second floor. A prefetched line that misses the second-level cache cost 5 to 14 ns on this busy machine. A host of Kestrel sends three packets in a window, and touches 17 such lines for them. That alone is 10 to 29 ns for each tx.

## The design

- **One loop** (`nic/routine.rs`) takes data, ACKs, pacing timers and ports that become free. It is compiled for one port, for two and for any number. RTOs, faults and the workload only set its horizon.
  The receiver takes a packet before the earlier transmissions, so one that needs no ACK does not interrupt them, even if it is out of order.
- **A plan** (`qp/ordinary.rs`) says how many ordinary packets follow. They skip all that concerns losses, credit, work requests and the ends of messages. An ACK keeps the plan, so it serves HPCC, selective repeat and spraying too.
  Debug builds compare each of its decisions with the general path's.
- **A packet of a burst touches one line of its QP,** and touched three. `snd_max` and two timers are now derived when they are read.
- **A port keeps its usual priority's two queues in one line,** and chooses nothing while only that priority waits. An ACK that finds it idle is never queued.
- **A selective ACK needs no allocation** if it reports at most four packets, at whole packets from the gap.
- **What every packet reads is worked out when it changes:** the loss detector's waits, and a sprayer's slack. The earliest pacing timer is kept outside the heap.
- **HPCC remembers 24 bytes of each hop,** next to its window, and compares and replaces them in one pass.
- **Prefetching** lists each QP once, loads only the lines that its state calls for, and goes to the second level ([1121](1121-prefetches-that-are-dropped.md)).

One of the first 68 hostile scenarios of `scripts/same-results` differed, and showed [a bug](bugs/a-reply-moves-the-grants-of-another-qp.md), which was kept until a commit of its own.
Of 90 scenarios after the third step none differed, but one ran out of time in three processes. Given more time it had the same digest, and the earlier build took as long.
Of 113 more with the final build, three differed. They are of `credit` or `rccc` with selective repeat, and had the earlier digests just before that fix.

## What each step gains

Each cell is the hosts' time as a share of that before all steps, with the earlier steps included.

| Step | Kestrel, DCQCN | Kestrel, HPCC | `llama-slice` | `rings`, trimmed |
|---|--:|--:|--:|--:|
| The loop, the port, the burst's line and selective ACKs | 0.93 | 0.90 | 1.00 | 0.91 |
| Prefetching to the second level, and plans | 0.92 | 0.88 | 0.81 | 0.76 |
| HPCC's samples, pools in one line, and prefetching of spare packets, the leaf's inbox and messages | 0.83 | 0.75 | 0.68 | 0.71 |
| The same build, measured again | 0.83 | 0.74 | 0.65 | 0.64 |
| The final build | 0.82 | 0.71 | 0.66 | 0.69 |

The second row hides a loss. The new switch aligned telemetry to 64 bytes, which pushed HPCC's state beyond the prefetched lines and split the burst's line, until the third row.
Fetching a packet and its receiver into the first level three packets ahead gained 8% on `expert-rings` and 5% on the trimmed `alltoall`, and nothing on four other loads.
A hint of the next message's QP, and a shorter way into the loop, gained nothing that could be measured.

| Load, ns for each tx | Before | After | The prototype |
|---|--:|--:|--:|
| `rings`, DCQCN | 64 | 36 | 12 |
| `rings`, HPCC | 95 | 66 | 27 |
| `rings`, sprayed | 91 | 62 | 22 |
| `rings`, trimmed | 101 | 70 | |
| `gradients`, sprayed | 70 | 46 | |
| `alltoall`, DCQCN | 126 | 79 | |
| `kestrel-real`, DCQCN and HPCC | 52, 77 | 43, 55 | |
| `kestrel-pinned`, HPCC | 48 | 36 | |
| `llama-slice` | 45 | 29 | |
| `moe-slice` | 64 | 47 | |
| 256 hosts to one, PFC alone | 191 | 156 | |

The first three rows and the instructions are of the build before the last small change, which counts arrivals from their headers.

| Instructions for each tx, by cachegrind | DCQCN | HPCC | Sprayed | Trimmed |
|---|--:|--:|--:|--:|
| 256 GPUs on two planes | 276 to 239 | 492 to 395 | 482 to 362 | 810 to 526 |
| Kestrel | 338 to 296 | 470 to 422 | | |

## Wrong guesses

- **That one loop would cut the instructions by more than half.** They fell by 10 to 35%. An HPCC packet and its ACK are still four or five events, each of which must be ordered against the pacer exactly.
  Each event costs 50 to 300 instructions, and no part of any is larger than about 50. Sending takes 50, boxing and describing a packet 70, and a look at the limits 25 to 65, three times for each packet.
- **That the prefetches worked.** Most of a long batch was dropped.
- **That a QP could be one line under every scheme.** A sprayed packet with its ACK reads about 15 lines of the QP, its scoreboard and its sprayer.

## What is left

None of these was built, so the gains are estimates.

- **Packets without a body.** A body costs a miss at each end and about 60 instructions, and the prototype has none. That is 11 ns for each tx under DCQCN on Kestrel.
  But the offset and the timestamp need another word in every inbox entry, which would cost the switches about 3 ns, and HPCC would gain nothing.
- **A host's fixed lines.** Ten of the 17 do not depend on its packets. With the round robin and the first QPs' pointers inline they would be seven, which is 5 ns on Kestrel.
- **Prefetching itself** takes about 700 instructions for each host and window, which is over a quarter of a Kestrel host's.
- **Posting a message** misses its pool and its QP, which is 2 to 8 ns for each tx. The workload knows the next message's connection sooner than the NIC does.
- **A host with two ports** sorts its inbox, where it could merge two runs.
