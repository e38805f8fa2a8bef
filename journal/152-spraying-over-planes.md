# Spraying over planes

## The problem

A NIC that sprayed kept each QP to one port. One message of 64 MiB over eight planes of 100 Gb/s took 5.48 ms, and was called a slowdown of 1. With one port dead, that port's QPs moved whole to
another plane, and an all-reduce took 1.89 times as long.

## Options

1. **A QP for each plane, among which each message is split.** That is what NCCL does with the ports of a merged NIC, and what NICs that do not spray keep. The split is made before
   anything is known of the planes, so the slowest decides. Not built.
2. **One QP that waits in the queues of all ports.** The lowest idle port would take every packet of a slow QP, so all senders of an incast would meet in one plane. Not built.
3. **One QP that takes a port for each packet (chosen).** Its scheme sees the rate of all ports together. The packet takes the port on which it can start first, and ports take turns at a tie.

The schemes need no change. `hpcc` and `powertcp` compare the telemetry of one path, and are refused with spraying as before.

| Scheme | 64 MiB, µs | All-reduce, µs | With one port dead |
|---|--:|--:|--:|
| `nscc`, before | 5,482 | 369 | 1.89× |
| `nscc`, `timely` | 691 | 372 | 1.11× |
| `dcqcn` and its variants, `swift`, `pfc-only` | 691 | 377 | 1.11× |
| `dctcp` | 691 | 374 | 1.10× |
| `rccc` | 697 | 375 | 1.11× |
| `credit` | 719 | 390 | 1.13× |
| `hpcc-pint` | 729 | 432 | 1.08× |

The all-reduce loses less than a seventh, because not all of its time is spent on the dead port's NIC.

## What each part gains

| Part | Case | Slowdown without | With |
|---|---|--:|--:|
| Among free ports, one with an entropy value to reuse goes first | Two planes, one of which narrows to 25 Gb/s, under `nscc` | 2.19 | 1.73 |
| | The same under `swift` | 2.50 | 2.23 |
| The pacer counts from when it allowed a packet | Ports of 100 and 400 Gb/s | 1.15 | 1.10 |

Both parts were taken out together. The second case has no congestion, but the figures of the first may owe a little to the pacer.
A slow plane still costs much. The QP has one window, and only one ACK in four returns a value under `nscc`.

A receiver that grants credit paces each link. A sprayed QP takes each turn at the shortest queue among the links on which its packets have lately arrived, so a dead link at either end is not granted.
Under those schemes ports strictly take turns, or a QP that had shrunk to one plane might be granted only that one.

## Leaving a dead plane

A sender sees only its own links. We first meant to note the port of every packet, and to blame the port of a lost one. But one random loss would then close a port, and a message of one packet would need a timeout for each dead plane.
Instead any loss without a trace makes the NIC probe the receiver from all ports, and a port is avoided while its probe is overdue. The knowledge belongs to the port and the receiver, so all QPs share it.

That left lossless priorities, where only a timeout shows a loss, and NCCL's is 4.29 s. So a stalled QP probes at the priority of CNPs, and resends if only some ports answer.

| Six all-reduces under `nscc` with PFC | Mean iteration |
|---|--:|
| Healthy | 372 µs |
| One port dead, found by the timeout | 716 ms |
| One port dead, found by the stall | 426 µs |

Our first probes waited in a slow receiver's buffer, which looked like dead planes: 69,983 packets were resent in a healthy fabric. They now pass that buffer as keepalives do.
A plane that comes back within those 16 round trips, or one broken path inside a plane that works, may still cost a lossless QP its timeout.

## Ideal times

Planes may differ in rate, length and hops, so the pipeline of one path gives no bound. The bound is the quickest trip of one packet, plus the wait that the narrowest cut forces.
The message of 64 MiB has a slowdown of 1.0004. No message beat the bound on 60 drawn sets of unequal planes, or in 600 drawn runs with faults, in all of which every message was delivered once.

## What it costs

A QP that does not spray runs 1.4% more instructions in the model, with [its own round trip](151-a-qps-own-round-trip.md) and other changes to the model since included. See [153](153-the-workload-out-of-the-nic.md) for the method.
