# Agreeing with SimAI: its schedule, its ACKs and its switch ids

## The problem

We had SimAI's results for 39 collectives, and wanted `--profile simai` to agree on sizes and topologies that we had not seen. So each setting had to come
from how SimAI works, and none from a fit. [The results](../validation/simai.md) are on their own page. This entry has the three decisions that were not obvious, and the search for the cause of the largest difference.

## When a receiver learns of a message

In SimAI a rank hears that a message has arrived only when the *sender* has its last ACK. A node of ours cannot see another's state, so we had three options.

| Option | All-reduce over 32 GPUs, 1 MiB | 16 MiB |
|---|--:|--:|
| Ignore it, and start the next step on delivery | -7.7% | -12.8% |
| Add the unloaded time of an ACK to each step | not built | not built |
| The sender tells the receiver out of band (`dependencies.receiver_learns = "at-ack"`) | -0.4% | -5.9% |

The second would have missed ACKs that queue behind data, which they do in SimAI. We chose the third. An out-of-band event must take some time, because that is the
engine's lookahead. The profile gives it 50 ns, and the schedule takes that off the 3 µs by which the next message is delayed anyway. The cost is short time windows. SimAI's
NVSwitch links of 25 ns make them that short in any case. The all-reduce of 16 MiB over 128 GPUs took 2.0 s on one thread and 2.5 s with four allowed, in a development build
on an overloaded machine. SimAI took 39 to 49 s, on another busy machine.

## An NVSwitch is not a node

A topology file gives NVSwitches ids between those of the GPUs and of the network's switches. We could have kept them as switches without links, so that every id stayed as it is in the file.
But they would have been counted as core switches in every report, and a fault on one would have done nothing. So they are removed, and the network's switches are renumbered.

**That was a mistake at first.** SimAI seeds a switch's ECMP hash with its id, so renumbering gave us other paths. Every time still passed the gate, and we only noticed because
the spread of our seeds was unlike SimAI's. The topology now remembers each node's id in its file, and the hash uses that.

| All-to-all of 16 MiB | Renumbered: time, our noise | The file's ids: time, our noise | SimAI's noise |
|---|--:|--:|--:|
| 16 GPUs | +5.8%, 32.0% | -16.1%, 10.7% | 10.4% |
| 32 GPUs | -12.5%, 6.3% | -3.6%, 1.7% | 8.3% |
| 64 GPUs | -9.4%, 2.3% | -0.6%, 9.6% | 8.9% |
| 128 GPUs | +1.1%, 0.8% | 0.0%, 3.2% | 3.2% |

The first row became worse. With the same paths and ten streams of marks for each seed, that case ranges from 243 to 442 µs, and its means are within 5% of SimAI's three results.
So the miss is chance, and we left it.

## What we did not copy

**A window for each pair of hosts.** SimAI gives a pair under one leaf half the window of a pair across a spine. We give all the longer one. To see whether that matters, we shortened the
window of *every* pair, in the all-to-all of 16 MiB over 32 GPUs. The mean of 16 seeds was 357 µs with the full round trip of 4.72 µs, 365 with 3.5 µs and 353 with 2.4 µs. That is less than the noise,
so we added no setting.

**The NVSwitch's packets.** PXN rings are limited inside the server, and are 12% too fast at 16 MiB. A slower domain would have hidden that:

| Rate of the domain | PXN, 16 MiB | PXN, 256 MiB |
|---|--:|--:|
| 2,880 Gb/s, as in the file | -11.9% | -6.3% |
| 2,700 Gb/s | -9.3% | -0.2% |
| 2,400 Gb/s | -10.7% | +8.3% |
| 2,160 Gb/s | -2.9% | +19.9% |

No rate suits both sizes, and any would have been a fit. We kept the file's.

## Why the large rings differ

The rings of 256 MiB over 128 GPUs are 28% and 38% too fast. We guessed that SimAI's slower NVSwitch made messages bunch, but the all-gather stayed between -38% and -40% at all three slower rates above.
We then guessed that we marked too little. Lowering Kmin and Kmax by three eighths gave five times as many marks, and a mean of 1,685 µs in place of 1,723, against SimAI's 2,739. Both guesses were wrong.
These two trials, and those of the window above, were made before the hash had the file's ids.

Our own simulator cannot put packets into a domain, so we then wrote a separate packet-level model of SimAI's rings, which is not kept in the repository. It has SimAI's links, windows,
marking, DCQCN and round robin among connections, and takes 10 ns to release each step, but it has a hash of its own. We changed only how it carries traffic inside a server.
The rows with small packets also have no headers, window or output queue there. Times are in µs, and those without PXN are means of three seeds.

| | All-gather, 128 GPUs, 256 MiB | All-reduce, the same | PXN, 16 MiB | PXN, 256 MiB |
|---|--:|--:|--:|--:|
| **SimAI** | 2,739 | 4,461 | 298 | 1,613 |
| The model, with packets of 9,000 B | 2,341 | 5,414 | 305 | 1,607 |
| The same, without ECN | 2,341 | not run | 305 | 1,607 |
| The same, with the steps of a group released at one instant | 2,259 | not run | 305 | 1,607 |
| Packets of 1,080 B | 1,432 | 2,821 | 273 | 1,592 |
| Packets of 1,080 B, with the steps of a group released at one instant | 2,235 | not run | 273 | 1,592 |
| Packets of 360 B | not run | not run | 268 | 1,491 |
| **`--profile simai`** | 1,691 | 3,221 | 263 | 1,512 |

How a server carries its traffic is therefore enough to move every one of these times from about SimAI's to ours, or beyond. For PXN, the model comes within about 2% of each simulator.
For the large rings it is 15% below SimAI in one case and 21% above in the other, so it shows the cause and not the exact amount.

The rows for 1,080 B show what matters in those rings. Such a packet takes 3 ns, so a head start of 10 ns lets the earlier step finish first, and the group of steps that were
released together spreads out. Without the head start, or with packets that take 25 ns, the round robin may finish a later step first, and the group stays together. In the all-gather, at most 36 to 40
connections were listed at one port in the first case, and 48 to 80 in the others. In our domain the steps of a group start and finish at the same instants, and our times lie in between.

We left the difference. Removing it would need packets in the domain, which [cost 13 to 43 times the CPU on loads that stay inside one](087-transfers-inside-a-scale-up-domain.md), to reproduce an effect that NCCL does not have,
because it sends a channel's steps in order on one connection.
