# What a message costs in the fluid pass

## The problem

Workloads and messages took 35% to 47% of the pass of `sprayed` on a large hall, and a fifth or less of those of `dcqcn` and `hpcc`. The goal was a third of that cost, with the same records.
**It fell to between 0.52 and 0.69, so the goal is missed.** No event was removed. Each one costs less.

## The events

We counted the calls of `Host::handle_event` by kind, under `sprayed`. Each job of `hall-crowded` ran alone with 64 or 512 ranks, and the counts are scaled to its size and its iterations. They are in millions.

| Traffic | Deliveries | ACKs | Timers | Clear-to-sends | Inside servers | All |
|---|--:|--:|--:|--:|--:|--:|
| Dilated rings of `dense` and `medium`, with one rank in a server | 543 | 543 | 261 | 61 | 1 | 1,409 |
| Rings and all-to-alls of `experts` | 47 | 185 | 26 | 27 | 37 | 322 |
| Joined rings of `finetune` and `research` | about 3 | 7 | 24 | about 2 | 54 | 90 |
| Tensor-parallel collectives, with the jobs' computations | | | 17 | | 32 | 49 |

We had expected the transfers inside servers to matter, since they carry most bytes. **They are 7% of the events.** A tensor-parallel ring is already one message for each rank, and the rings of the small jobs are joined in the whole hall.
`hall-crowded-short` misleads here: its messages are too small to be joined, so 29% of its 47 million events are inside servers.

Three quarters are the steps of rings that have one rank in a server. A step is two stripes on two planes. It takes five events: two deliveries, two ACKs, and the timer of the rank's latency.

## The limit

Only the later delivery and the timer make anything happen. The earlier delivery changes a count, and so do both ACKs unless the send buffer is full. So two events in five are needed.
But each ACK must still leave its QP and enter a tally, and each stripe is a message of its QP.

By our estimate a message needs about 15 cache lines and 800 instructions, which is about 150 ns. It took 850 ns on a busy machine.
Our first guess was that cache misses took most of that. After the first change, which prefetches nearly all of them, callgrind still counted about 3,900 instructions and 22 mispredicted branches for a message, and no source line had 4% of them.

## The changes

All keep the hash of `crates/fluid/examples/pass.rs`.

1. **A ring counts a message by its channel** (`nccl/progress/by_channel.rs`). Finding a connection from a message's id took the plan and four divisions, and could not be done ahead. The channel names the thread group at once, so a host prefetches exactly the groups of its due events.
   A delivery has an `Envelope` in place of the whole message, and takes 64 bytes in place of 104. Runners append their due messages to one list of their shard, from which each is copied once, into its QP, where it was copied several times.
   The mean round trip of a ring is worked out once for each communicator, and not for each QP and collective.
2. **An event that only changes a count skips the rest**: the runner's timers, its due messages and its outbox. The next host of a domain is found without a branch (`times.rs`). Pools, spreads and the ways of clear-to-sends are in a table whose places can be prefetched (`directory.rs`).
   A completion has 16 bytes in three whole words. With fields of one byte it was built on the stack, and the copy waited for all earlier stores.
3. **A shard prefetches for its first domains too.** On several threads a shard has 16 domains, and the first four got no prefetches or only some. Consecutive items of mail for one shard take its lock once.
4. **A piece knows its place in its joined unit.** After a CNP a unit has a piece for each of its QPs, and each of them searched and prefetched all.

## What each gains

The cells are CPU-seconds that `perf` places in the code of workloads and messages, through inlining, with their prefetches. The builds of a case ran at once on one core of a busy machine, three times, under `sprayed` on one thread.
Changes of the QPs and links landed in between. They are not counted here, though they change what is in the cache.

| Build | The rings of `dense` alone, 20 ms | `experts` alone with 4 layers, 30 ms | 512 ranks of `medium` with 4 layers |
|---|---|---|---|
| Before | 4.02, 4.26, 3.95 | 4.70, 4.50, 4.33 | 4.13, 3.91, 4.58 |
| With 1 | 2.97, 3.02, 2.93 | 3.81, 3.53, 3.47 | 2.64, 2.73, 3.08 |
| With 2 as well | 2.63, 2.79, 2.45 | 3.39, 3.23, 3.14 | 2.41, 2.45, 2.80 |
| With all | 2.42, 2.37, 2.27 | 3.12, 2.95, 3.00 | 2.27, 2.15, 2.40 |
| The whole process, before and with 1 | 11.6, 10.4; 11.8, 10.4; 11.3, 10.2 | 9.9, 9.1; 10.0, 8.9; 9.8, 9.0 | 10.8, 9.2; 10.4, 9.2; 11.8, 10.2 |

The last two changes were also timed by themselves, once each. Change 3 took all of `hall-crowded-short` on two threads from 16.3 s to 14.9, where it had been 21.3 before any change.
Change 4 took 512 ranks of `experts` under `dcqcn` from 5.34 s to 4.95, and the other two cases by 4% and by nothing.

The peak memory of the first two cases fell by only 2%, from 396 and 449 MB. Little of it is that of messages.

## What failed

- **Prefetching two domains apart** for each stage, in place of one, cost 2% to 4% more in all three cases.
- **Prefetching a host a quarter at a time**, during the events of an earlier domain. A burst of 160 lines stalls the core, and that line of the profile did shrink. The whole process changed by −1.6%, +0.8% and −1.0%, which is noise.
  It is the commit "fluid: hosts are prefetched a quarter at a time, during the events of an earlier domain".
- **Change 1 at first changed some records.** It took the joined unit that a completion names for that of the message which ends. But ACKs that wait in paused queues overtake each other, and each still ends the oldest message of its QP.
  Our own cases all used `sprayed`, where that did not happen. The hash under `dcqcn` showed it, and change 2 mends it. The tests had passed.

## What stands in the way

We thought of three ways to remove events, and built none.

- **One delivery for both stripes** is exact only if both arrive in the same step, since a host's clock dates its late events. We reckon that it saves 300 instructions of a message at best, and nothing under congestion.
- **ACKs that wait for their host's next event** save no work on the QP or the tally. A busy host has six events in a step, so it is in the cache anyway. And they would delay the records that a QP has backed off.
- **Joining the channels of these rings** would remove most of their events, and most visits of their QPs. It is a new approximation, which [journal 1200](1200-joined-units.md) found 36% too slow, since a joined step hides no latency behind other channels.

What is left is flat. After change 2, a step of a ring took about 6,700 instructions: 1,900 in the loop over events with the counts and tallies, 1,700 from the rank's timer to its due messages, 1,200 in posting, 1,100 in deliveries and 800 in prefetches.
A third of the old cost would take a second state machine for rings inside the fluid engine, with a way back to the runner's for every hand-over.
