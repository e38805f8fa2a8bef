# 1300: A scale-up link that runs in turns

## The problem

A slice inside a domain took about 5,500 instructions, where the prototype of the core takes 1,300 ([1141](1141-the-path-of-a-slice.md)). The plan was to make a server one object.
By `perf`, on eight of the hall's 32 cases, messages were 36% of `trees`, 18% of `alltoall`, 14% of `expert-rings`, 8% of `research` and at most 2% of the other four. So the mean over all slices could gain a tenth at most.

**A server is still not one object, and the goal is missed.** A slice takes about a fifth fewer instructions, and the functions of messages up to a fifth less time. [1302](1302-one-thread-against-its-goal.md) has the whole commands.

## Why not one object

The fluid model, the live fabric and a domain that spans partitions all drive each GPU by events. One object would thus be a second implementation of NCCL's steps and of shared links.
It would also have to stop for its eight NICs: on a ring a workload runs for only 2.5 instants before its NIC has an event, and ties between the two decide results. It was not built, so these are reasons and no measurement.

## The design

Of a slice's seven steps, only the timer, the delivery, the ACK and the clear-to-send concern a workload. The others belong to the link.

- **The receiving half runs ahead.** Nothing at its own GPU affects it, and all events before the end of a turn are known at its start. So it handles them in one loop, and lists the deliveries.
- **The sending half catches up,** as a switch's port does: when a message is posted, and when the turn ends. Whether a transfer ends before or after another joins in one instant changes no share.
- **One code serves both ways.** With an outage to come, or a coarse unit on the link, the same loops run up to the present instant only. A test compares the two ways.
- **Each kind of event has its own queue of plain data,** so most are added in order. They are merged in the order that the single queue had.
- **A posted message takes 40 bytes,** and took 72. Subscribers are rare, and wait in a map.

## What each step gains

Callgrind counted the whole run of a ring on 64 GPUs, which has 580,000 slices inside domains and 2.8 million transmissions. The times are CPU-seconds in the functions of messages, for the first 200 µs of `trees` under DCQCN.
Each pair of builds ran once, side by side on a very busy machine, so differences under a tenth are noise. All but the first two builds have 12 units of code generation.

| Step | Million instructions | `trees`: before all steps | With the step |
|---|--:|--:|--:|
| Before | 7,084 | | |
| Turns, and queues by kind | 6,137, with the changes of [1301](1301-less-memory-for-idle-priorities.md) | 7.5 | 6.4 |
| Plain data, and one lookup for each step of a delivery | 5,990 | 8.8 | 8.2 |
| Events and completions made in place, and smaller posted messages | 5,923 | 4.5, for 120 µs | 3.5 |

For the fluid model, the size of a joined unit is now counted by the four sizes that a round's slices can have. It took five divisions for each slice, and 1 to 3% of a pass. That change was not timed alone.

## Wrong guesses

- **That three steps fewer in the host's loop would halve the cost.** The work of those steps is still done, and it was more than the loop around them.
- **That a small ring would fit in the cache.** 64 GPUs with 32 channels do not, and a partition of that size prefetches nothing.

## What is left

These are instructions for each slice inside a domain, with the share of the network's slices.

| Part | Instructions |
|---|--:|
| The host's loop and the workload's timers | 1,050 |
| Finding the thread group of three completions | 860 |
| NCCL's step, and making its messages | 630 |
| Passing four events to their queues | 550 |
| Handing two messages to the link, and sending one | 790 |
| The receiving half | 530 |
| The ACK, of which about 200 are the digest's SipHash | 350 |

No part of any is over about 60, apart from the hash. Slices on the network still make two records. The recorder is 4% of `alltoall` and `trees`, and at most 1.5% of the other slices.
