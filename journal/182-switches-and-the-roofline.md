# 182: Switches, and how far the packet loop is from its roofline

The method is that of [180](180-cache-lines-of-a-transmission.md).

## Where the instructions go

Instructions for each transmission in the first 250 to 400 µs of `kestrel-real`, without set-up.

| | DCQCN | HPCC |
|---|--:|--:|
| Switches | 181 | 330 |
| NICs | 272 | 408 |
| Inboxes, sorting and prefetching | 237 | 204 |
| Workload | 52 | 45 |
| All | 742 | 987 |

The same runs miss a simulated 1 MB cache about six times for each transmission, counting the loads that prefetching hides.

## The roofline

A bare pass over a port costs 3 ns for each transmission. A prototype of this design without its features takes 315 instructions, and one with
a ring for each port takes 220. So the loop is 2.4 to 3.1 times above what its design allows, and about 30 times above the bare pass.
It is not near the roofline. The profile is flat: under HPCC no line of the model takes 3%.

A packet that finds its port idle takes about 175 instructions in a switch. One that waits takes about 450 more, for the buffer's
accounts, the queue and the port's timer. Under HPCC, 48% waited in a fabric of 256 hosts, and three quarters of those waited alone.

## What was tried

Most of these are smaller than the noise in time, so the table gives the share of the profile that each addressed.

| Change | Share before | Result |
|---|--:|---|
| A packet says that it is not urgent, so a switch does not read its extension | 2.8% sprayed, 0.6% Kestrel | With the next two: sprayed 560 to 484 ns, HPCC 148 to 140 and 177 to 171 |
| Adaptive routing keeps its best ports until the next reading | 2.9% sprayed | |
| Thresholds are compared as reals, the wake timer's path is inlined, and the pool does not drop empty fields | 3% HPCC | 18 and 22 fewer instructions under DCQCN and HPCC. Llama went from 77 to 90 ns and pinned from 90 to 98, within the noise |
| The scoreboard computes a packet's index, and searches only if that fails | 5.2% sprayed | The scoreboard as a whole still takes 5.7%, in cache misses |
| The times of bursts are prefetched if queues have a limit | 2.6% pinned | With the next three: pinned 110 to 92 and 124 to 105 ns. Nothing measurable on the other loads |
| Small receive tables grow until no keys collide | up to 5.4% Llama | |
| The pool holds 16,384 packets, and prefetches | 4.5% Llama | |
| A host's inbox keeps its order when arrivals are taken | 1.9% Llama | 4 fewer instructions |

One more try was dropped. It prefetched the whole host when an arrival could end a message, and the message when its ACK came. In ten
pairs of runs it was faster in four and slower in six, by 3 to 21%. It is in
[`patches/182-prefetch-for-messages.patch`](patches/182-prefetch-for-messages.patch), and should be timed again on idle cores.

## What was not built, and why

- **No timer for a lone waiting packet.** Its departure frees shared buffer, which moves every other port's threshold and the recorded
  peak. Its telemetry holds the depth that it leaves behind, and a pause or a higher priority may come first. So an exact switch must
  still handle departures in order of time.
- **Cached routes.** 85% of the lookups in the fabric of 256 hosts were for an attached host, which takes about 15 instructions. A cache would cost as many.
- **A smaller frame.** A packet is one cache line and is never copied. Its arrival is 32 bytes, and is moved three times.
- **A ring for each port.** It would remove the inboxes, the sorter and the switch's timers. Those are about 180 instructions under
  DCQCN and 200 under HPCC, so the gain is at most 1.3 times, before the rings' own cost. That is an estimate, and is under the 1.5 that would
  justify new digests. The prototype gained more because it does less at NICs.
- **Trains.** They need the rings, and gained nothing in the prototype with an ACK for each packet. HPCC is two thirds of Kestrel's transmissions.

## The whole command

These are CPU seconds of `kestrel-real.toml --threads 1`, in one run of each, side by side, with a load of over 150 on 32 cores. The new program
also holds the gains in the workload and the report, and its upper crates were less optimised than in a release.

| | 578639dc | New | Ratio |
|---|--:|--:|--:|
| DCQCN | 50.1 | 24.9 | 2.0 |
| HPCC | 76.3 | 51.0 | 1.5 |
| Both | 126.4 | 75.9 | 1.7 |

The goal of 2.5 is missed.
