# The path of a slice

## The problem

A slice inside a domain is four out-of-band events and about three timers. On `hall-trees` that cost 1.85 µs, or 35% of the run. The prototype of the core takes 1,300 instructions and 0.35 µs.

Each event was a box. It went through the scheduler's heap, interrupted the NIC's loop, waited in a second queue, and was then handled with all of the NIC's rare timers.
But single cache misses were worse. Four fifths of the time of `Egress::post` and `on_receipt` were two or three loads each: a map's bucket, a connection and a posted message.
A GPU of that slice handles about 17 slices in a window, and the whole fabric passes through the cache before its next.

## The design

- **Events travel by value,** from `Outbox::events` straight into the queue of their host's workload. Only those for another partition become arrivals. A list of subscribers takes one word, so an event with its time fills one line.
- **A workload runs without its NIC** until one of the NIC's timers is due, or until it has a message for it (`Host::run_workload`).
- **A busy host's tables are prefetched whole:** thread groups, connections, messages and maps. A table may take 512 bytes for each pending event, and 32 KB at most.
- **A receiver keeps an idle connection** in its map, where it removed and inserted one for most slices.

All digests are the same. `scripts/same-results` found the same summaries and tables in 125 scenarios, 107 of them on threads or in processes.

## What each step gains

Two builds shared one core, under DCQCN. The figures are CPU-seconds in user mode, for 150 µs of `trees` and all of `expert-rings`. They include about 2 s of loading and ending.

| Step | `trees`: its rival | The step | `expert-rings`: its rival | The step |
|---|--:|--:|--:|--:|
| Events by value, and tables prefetched with `prefetchw` | 26.0 | 22.9 | 22.0 | 20.9 |
| The workload alone, idle connections, and prefetching at a burst of events | 25.1 | 22.6 | 21.9 | 21.6 |
| Real loads in place of prefetches, at the start of a window | 25.3 | 20.2 | 22.6 | 21.6 |

The first rival was the build before, and the others were b31ad3ba. The later builds also had an unfinished change of the inboxes, which cost a few percent.
So the samples in the functions of messages are the better measure. They fell from 9.6 s to 6.1 on `trees`, and from 5.3 to 3.8 on `expert-rings`.
With `prefetcht2` in place of the real loads they were 6.0 and 3.3, so that safe form was kept. **A slice now costs 1.15 µs.**

**A wrong guess:** the first two steps left every miss where it was. This processor drops `prefetchw` once about two dozen are under way.

| Cycles for 128 adjacent cold lines | To request them | For 64 dependent loads afterwards |
|---|--:|--:|
| Nothing | 355 | 15,826 |
| `prefetchw` | 970 | 8,698 |
| Real loads | 2,546 | 837 |

In this test `prefetcht2` did no better than `prefetchw`, though it does in the program, and in a test of scattered lines. I did not find out why.

## What lost

Both were timed after the new NIC and switch had landed, by the seconds in the functions of messages.

| Try | `trees`: before | With it | `alltoall`: before | With it |
|---|--:|--:|--:|--:|
| [Events in slots with sorted keys, and prefetching the thread group that a packet or an event names](patches/1141-events-in-slots.patch) | 5.2 | 5.5 | 2.7 | 2.8 |
| [The same, with real loads](patches/1141-real-loads.patch) | 6.5 | 6.9 | 2.9 | 3.3 |

The first halved the time of `on_completion` on `alltoall`, and spent as much on finding the thread groups and on the slots.

## What is left

Messages are 34% of `trees`, 24% of `expert-rings`, 19% of `alltoall`, 17% of `research` and 4% of `gradients`. **The goal of 1,300 instructions is missed by about four times.**
A ring on 64 GPUs takes about 6,000 for each slice with its clear-to-send, in some thirty steps of 100 to 350 each. The largest are NCCL's three completions at 220 each, and the receipt with its SipHash at 350.

- **A server as one object was not built.** It would spare the queue of events, which is about a fifth of those instructions. Reaching 1,300 would take a second implementation of NCCL's steps and of shared links, for slices that cannot fail, with the same order of ties.
- **Slices on the network still make two records.** The recorder is 2 to 3% of these slices on one thread, so totals in place could gain no more than that.
