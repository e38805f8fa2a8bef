# A cheaper log of paths

## The problem

One link fault made every switch log every data packet for the whole run. On the dense rings of `hall-16k` that took 43 of 382 ns for each transmission, although the ECMP hash gives nearly every hop.

The log now has a cheaper table, with the same rows. A log that begins only shortly before the first fault gains more, but it can change the time paused. So it is not applied, and is kept in
[a patch](patches/1050-the-path-log-begins-before-the-first-fault.patch), with its readers, tests and documents.

## What a row knows that the hash does not

The plan was to log only the hops that differ from the hash. But a row also says when data was at a port, and how much of it. The readers use that:

- `explain` names as victims only the messages that were at a port while it was paused. With the hash alone, a message counts if the pause began before its ACK came back.
- The time paused leaves out the ports that a message never reached, which matters once a fault cuts or freezes its path.
- `advise` aims its cuts at the time of a last packet.

A switch also cannot tell that a packet is on a detour if another switch diverted it. So the patch limits the log by time, and not by hop.

## The late start, in the patch

Under ECMP, switches begin to log one whole interval before the interval of the first fault, which is 1 to 2 ms before it. The summary has that time as `paths_from_ns`.
Until then the routes are the configured ones, senders record their `moves` as in a run without faults, and switches log only the escape class. The readers follow the hash and the moves up to that time, and the rows afterwards.
Earlier folders have no such time, so they are read as before. The sampled engine's windows, flowlets and `records.paths` log from the start, and the surveys of `advise` set that key.

So the time before a fault is judged as it would be in a run without the fault. Against the full log, that has a price:

- A message that has been stuck since before the log began is charged with its whole path, and not only with the ports that it reached.
- Explanations of the early time count the other QPs on a port by their messages. In one run, 7 other QPs took "14%" of a port in place of "16%".
- After an early move, a pause without a row in `xoffs` is traced by the deepest queues.

## The table

What is logged goes into a table with open addressing, whose entries take 32 bytes. Packets are noted in a list of 32, and all their entries are prefetched back to back. The rows are the same as before.

## What each change gains

The builds shared one core of a very busy machine. Figures are speed-ups in CPU time on one thread, with the set-up included. All digests were the same.

| | `rings`, dcqcn, 150 µs | `alltoall`, dcqcn, 1.2 ms | `rings`, sprayed |
|---|--:|--:|--:|
| Before, ns for each transmission | 382 | 876 | 319 |
| The table, with each entry prefetched 8 packets ahead (lost, in the commit before the batches) | 1.02 | | 1.00 |
| The table, with prefetches in batches | 1.04 | 1.03 | 1.00 |
| The late start as well (the patch) | 1.13 | 1.08 | |
| The scenario without its fault | 1.13 | 1.08 | |

Under `hpcc`, the table gained 1.02 on `rings`, and both changes 1.09. These slices end before the fault. The whole hall has its fault at 1.3 s of about 4.5 s, so most of it gets only the table's gain.

I expected the table to remove two thirds of the cost, and it removed a third. The first try took about 170 instructions a packet, and still waited for its entries: one prefetch at a time overlaps with little.
I estimate the floor for the same rows at about 60 instructions and 1.3 cache lines a packet, or about 14 ns for each transmission. The log now takes about 28 ns, of which 16 are in the updates.
Sprayed runs gained nothing. I did not profile them.

## Checks

- `scripts/same-results` compared the patched build with the build before on 57 scenarios, whose tables were all the same. Only one differed, by the new key of the summary.
- 281 random scenarios with pauses had all their faults moved 2 ms later, and about a third were given heavy loss, so that timeouts moved their QPs. All kept their digests under the patch, and 280 kept every figure of `verdict.json`.
  In one, with 15% loss on every link, the time paused rose from 71% to 79%. The likely cause is a path that a QP moved to, and whose far ports none of its packets reached. I did not confirm that.

## What is left

The patch needs the decision that the time before a fault is judged as in a run without one.

The log could also stop once the last fault has ended and the routes have returned, which is half of the hall's run. The readers would need a second traced span, and senders would have to record all their moves.
It needs a sure bound on when every switch has its configured routes again, and when the last diverted packet has left. I did not build that.
